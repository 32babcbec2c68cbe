# Three relays on one host. relay1 is the producer. See "Containers" in docs/operation.md.
# After the first start only: docker compose exec relay1 witness-relay key import --min-height 0
name: witness-relay

x-relay: &relay
  build: &build
    context: ../..
    args: [WITNESS_RELAY_COMMIT]
  depends_on:
    setup: { condition: service_completed_successfully }
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  mem_limit: 1g
  ulimits:
    nofile: 65536
  sysctls:
    net.ipv4.tcp_slow_start_after_idle: 0

services:
  setup:
    build: *build
    user: "0:0"
    network_mode: none
    entrypoint: [sh, /create-network]
    command: [relay1, relay2, relay3]
    volumes:
      - ./create-network:/create-network:ro
      - relay1-config:/volumes/relay1
      - relay2-config:/volumes/relay2
      - relay3-config:/volumes/relay3
  relay1:
    <<: *relay
    volumes:
      - relay1-config:/etc/witness-relay:ro
      - relay1-data:/var/lib/witness-relay
      - relay1-api:/var/lib/witness-relay-api
      - relay1-read:/var/lib/witness-relay-read
  relay2:
    <<: *relay
    volumes:
      - relay2-config:/etc/witness-relay:ro
      - relay2-data:/var/lib/witness-relay
      - relay2-api:/var/lib/witness-relay-api
      - relay2-read:/var/lib/witness-relay-read
  relay3:
    <<: *relay
    volumes:
      - relay3-config:/etc/witness-relay:ro
      - relay3-data:/var/lib/witness-relay
      - relay3-api:/var/lib/witness-relay-api
      - relay3-read:/var/lib/witness-relay-read
  # Another user with the read-only token: docker compose run reader status
  # A validator's service is the same, with the volume relay2-api and its api.token.
  reader:
    build: *build
    profiles: [reader]
    user: "10002:10002"
    group_add: ["10001"]
    network_mode: service:relay2
    environment:
      WITNESS_RELAY_API_ADDRESS: 127.0.0.1:7401
      WITNESS_RELAY_TOKEN_FILE: /var/lib/witness-relay-read/read.token
    volumes: ["relay2-read:/var/lib/witness-relay-read:ro"]

volumes:
  relay1-config:
  relay1-data:
  relay1-api:
  relay1-read:
  relay2-config:
  relay2-data:
  relay2-api:
  relay2-read:
  relay3-config:
  relay3-data:
  relay3-api:
  relay3-read:
