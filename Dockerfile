# docker build --build-arg WITNESS_RELAY_COMMIT="$(git rev-parse HEAD)" --tag witness-relay .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
ARG WITNESS_RELAY_COMMIT
RUN cargo build --release --locked --package witness-relay --bin witness-relay

FROM debian:bookworm-slim
COPY --from=build /source/target/release/witness-relay /usr/local/bin/witness-relay
# A new named volume takes the owner of the directory at which it is mounted.
RUN install -d -m 0750 -o 10001 -g 10001 /var/lib/witness-relay /var/lib/witness-relay-api /var/lib/witness-relay-read
USER 10001:10001
ENV WITNESS_RELAY_CONFIG=/etc/witness-relay/config.toml
EXPOSE 7400
HEALTHCHECK --interval=10s CMD ["witness-relay", "status"]
# Never run `key import` from here: after the loss of a volume, the key could sign a block twice.
ENTRYPOINT ["witness-relay"]
CMD ["run"]
