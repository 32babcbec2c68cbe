openapi: 3.1.0
info:
  title: witness-relay validator API
  version: 0.5.0
  description: >-
    The API between a validator and its own relay. Every response but a 431 has a Relay-Instance header,
    which is new at each start of the relay. A request whose If-Relay-Instance header has another value gets
    412, and has no effect. A request with the header Request-Sequence, QUEUE_ID/NUMBER, has no further effect and gets 409
    once a higher number of its queue has arrived. While the relay has a roster, Relay-Roster-Version is its highest version. Responses may gain fields; requests with unknown
    fields or parameters under /v1 are rejected.
  license: { name: MIT OR Apache-2.0, identifier: MIT OR Apache-2.0 }
servers:
  - url: http://127.0.0.1:7401

paths:
  /v1/chain:
    get:
      operationId: getChain
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Return the relay's chain view
      responses:
        "200": { $ref: "#/components/responses/Chain" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putChain
      security: [{ token: [] }]
      summary: Durably merge a whole chain view, or nothing of it
      description: >-
        Within an epoch, the highest version of each height, the highest finalized_height and the highest
        roster_version apply. A higher epoch replaces the view, and removes the headers above its finalized_height.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ChainView" } } }
      responses:
        "200": { $ref: "#/components/responses/Chain" }
        "409":
          $ref: "#/components/responses/Error"
          description: The epoch is below the relay's, a version names two producers, or finalized_height is above the schedule.
        default: { $ref: "#/components/responses/Error" }

  /v1/schedule:
    get:
      operationId: getSchedule
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Return the merge of all schedule updates
      responses:
        "200": { $ref: "#/components/responses/Schedule" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putSchedule
      security: [{ token: [] }]
      summary: Durably merge turns into the schedule
      description: Each height keeps the highest version that covers it.
      parameters: [{ $ref: "#/components/parameters/Epoch" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ScheduleUpdate" } } }
      responses:
        "200": { $ref: "#/components/responses/Schedule" }
        "409":
          $ref: "#/components/responses/Error"
          description: The same version names another producer for a height, or the epoch is not the relay's.
        default: { $ref: "#/components/responses/Error" }

  /v1/roster:
    get:
      operationId: getRoster
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Return the roster with the highest version
      responses:
        "200":
          description: The roster.
          content: { application/json: { schema: { $ref: "#/components/schemas/Roster" } } }
        "404": { $ref: "#/components/responses/Error", description: The relay has no roster. }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putRoster
      security: [{ token: [] }]
      summary: Durably replace the roster; a lower version is ignored
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Roster" } } }
      responses:
        "200":
          description: The highest version that the relay now has.
          content:
            application/json:
              schema:
                type: object
                required: [version, superseded]
                properties:
                  version: { $ref: "#/components/schemas/Unsigned" }
                  superseded: { type: boolean, description: Whether a higher version keeps this roster from taking effect. }
        "409":
          $ref: "#/components/responses/Error"
          description: This version is in use with other content.
        default: { $ref: "#/components/responses/Error" }

  /v1/headers:
    post:
      operationId: postHeaders
      security: [{ token: [] }]
      parameters: [{ $ref: "#/components/parameters/Epoch" }]
      summary: Supply headers that the validator has authenticated
      description: Releases their witnesses at once, and waits up to 100 ms until the headers are durable, except with If-Relay-Instance. A correction always waits.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Header"
                - { type: array, items: { $ref: "#/components/schemas/Header" } }
      responses:
        "200":
          description: The number of headers in the request.
          content:
            application/json:
              schema:
                type: object
                required: [header_count]
                properties:
                  header_count: { $ref: "#/components/schemas/Unsigned" }
                  durable: { type: boolean, description: False if a crash can still lose them. }
        "409": { $ref: "#/components/responses/Error", description: The epoch is not the relay's. }
        default: { $ref: "#/components/responses/Error" }

  /v1/finalized:
    put:
      operationId: putFinalized
      security: [{ token: [] }]
      summary: Declare a height final and no longer needed; a lower height is ignored
      parameters: [{ $ref: "#/components/parameters/Epoch" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Finalized" } } }
      responses:
        "200":
          description: The finalized height that the relay now has.
          content: { application/json: { schema: { $ref: "#/components/schemas/Finalized" } } }
        "409":
          $ref: "#/components/responses/Error"
          description: The height is above the schedule, or the epoch is not the relay's.
        default: { $ref: "#/components/responses/Error" }

  /v1/ready:
    post:
      operationId: forceReadiness
      security: [{ token: [] }]
      summary: End catch-up without waiting for more peers
      description: >-
        For operators. After a lost or restored disk, the relay may then accept another witness for
        a block than it did before. It signs nothing until it has caught up.
      responses:
        "200":
          description: The relay is ready.
          content:
            application/json:
              schema: { type: object, required: [ready], properties: { ready: { const: true } } }
        "503": { $ref: "#/components/responses/Error", description: The relay has no schedule. }
        default: { $ref: "#/components/responses/Error" }

  /v1/buffers:
    post:
      operationId: createBuffer
      security: [{ token: [] }]
      summary: Create a shared buffer, and send it to the client's Unix socket
      description: See "Shared buffers" in api.md.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [socket_id]
              properties: { socket_id: { $ref: "#/components/schemas/Hex32" } }
      responses:
        "200":
          description: The ticket for the buffer's first read.
          content:
            application/json:
              schema:
                type: object
                required: [ticket]
                properties: { ticket: { $ref: "#/components/schemas/Hex32" } }
        "400": { $ref: "#/components/responses/Error", description: The relay cannot connect to the socket. }
        "503": { $ref: "#/components/responses/Error", description: There is no memory for another buffer. }
        default: { $ref: "#/components/responses/Error" }

  /v1/witnesses/{height}/{block_hash}:
    parameters: &block-parameters
      - $ref: "#/components/parameters/Height"
      - $ref: "#/components/parameters/BlockHash"
      - $ref: "#/components/parameters/TimeoutMs"
    get:
      operationId: getWitness
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Read a block's verified witness
      parameters:
        - name: stream
          in: query
          description: >-
            Send verified bytes in order as they arrive. The response is aborted if the rest does
            not come, so execute only a complete body.
          schema: { type: boolean, default: false }
        - name: ticket
          in: query
          description: Lets the relay write the witness to a shared buffer. It is valid once.
          schema: { $ref: "#/components/schemas/Hex32" }
      responses:
        "200":
          description: >-
            The witness, with a Content-Length. If it goes to a shared buffer, one byte for each 64 KiB
            that the buffer has received.
          headers:
            Witness-Block:
              description: The height and the block hash.
              required: true
              schema: { type: string, pattern: "^[0-9]+/[0-9a-f]{64}$" }
            Witness-Producer:
              description: The key that has signed the witness.
              required: true
              schema: { type: string, pattern: "^([0-9a-f]{40}|[0-9a-f]{64})$" }
            Witness-Root:
              description: The BLAKE3 hash of the witness.
              required: true
              schema: { $ref: "#/components/schemas/Hex32" }
            Witness-Length:
              description: The bytes that go to the shared buffer.
              schema: { type: string, pattern: "^[0-9]+$" }
            Buffer-Ticket:
              description: The shared buffer's next ticket.
              schema: { $ref: "#/components/schemas/Hex32" }
          content: { application/octet-stream: {}, application/x-witness-progress: {} }
        "404":
          $ref: "#/components/responses/Error"
          description: The witness is not available. The error has a state.
        "503":
          $ref: "#/components/responses/Error"
          description: The relay is not ready.
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: publishWitness
      security: [{ token: [] }]
      summary: Sign, announce and durably store a witness
      description: >-
        Needs no header. The same bytes can be published again. Every error but a 401, 412, 431 or forbidden says
        whether the block may be signed.
      parameters:
        - name: producer
          in: query
          description: The key that must sign. By default, whichever key the relay's schedule names.
          schema: { $ref: "#/components/schemas/Producer" }
        - name: witness_root
          in: query
          description: The root of an earlier publish of this block. Other bytes get 409 witness_conflict, and an error's `signed` is true.
          schema: { $ref: "#/components/schemas/Hex32" }
        - name: epoch
          in: query
          description: If present, the relay must have this epoch.
          schema: { $ref: "#/components/schemas/Unsigned" }
      requestBody:
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200": { $ref: "#/components/responses/Commitment" }
        "400": { $ref: "#/components/responses/Error", description: The witness is empty or incomplete or has a Content-Range. }
        "403":
          $ref: "#/components/responses/Error"
          description: None of the relay's producer keys is scheduled at this height, or another one than producer.
        "409":
          $ref: "#/components/responses/Error"
          description: Other bytes are signed for this block, the height is final, or the epoch is not the relay's.
        "413": { $ref: "#/components/responses/Error", description: The witness exceeds the limit. }
        "415": { $ref: "#/components/responses/Error", description: The body is compressed or multipart. }
        default: { $ref: "#/components/responses/Error" }

  /v1/witnesses/{height}/{block_hash}/verdict:
    parameters: *block-parameters
    post:
      operationId: postVerdict
      security: [{ token: [] }]
      summary: Report the result of execution; a later verdict replaces an earlier one
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Verdict" } } }
      responses:
        "200":
          description: The verdict.
          content: { application/json: { schema: { $ref: "#/components/schemas/Verdict" } } }
        "409":
          $ref: "#/components/responses/Error"
          description: >-
            No commitment has witness_root. Without that field: no read is on record, or two
            witnesses of the block may have been read.
        default: { $ref: "#/components/responses/Error" }

  /v1/commitments/{height}/{block_hash}:
    parameters: *block-parameters
    get:
      operationId: getCommitment
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Return the accepted commitment of the scheduled producer
      responses:
        "200": { $ref: "#/components/responses/Commitment" }
        "404":
          $ref: "#/components/responses/Error"
          description: No commitment is accepted. The error has a state.
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: pinCommitment
      security: [{ token: [] }]
      summary: Choose one side of a block in the state equivocated
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Pin" } } }
      responses:
        "200":
          description: The pinned root.
          content: { application/json: { schema: { $ref: "#/components/schemas/Pin" } } }
        "409":
          $ref: "#/components/responses/Error"
          description: Another commitment is accepted, the block is not equivocated, or the height is final.
        default: { $ref: "#/components/responses/Error" }

  /v1/sync:
    post:
      operationId: syncWitnesses
      security: [{ token: [] }]
      summary: Read the verified witnesses of a range of heights in order, final or not
      parameters:
        - name: timeout_ms
          in: query
          description: How long to wait for each witness.
          schema: { $ref: "#/components/schemas/Unsigned", default: 30000 }
        - name: epoch
          in: query
          description: If present, it must be the relay's.
          schema: { $ref: "#/components/schemas/Unsigned" }
        - name: post_headers
          in: query
          description: If false, the headers replace none that the relay has. Post them before the call.
          schema: { type: boolean, default: true }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [first_height, last_height, headers]
              properties:
                first_height: { $ref: "#/components/schemas/Unsigned" }
                last_height: { $ref: "#/components/schemas/Unsigned", description: "At most 65,535 above first_height." }
                headers:
                  description: One for each height. They select the blocks.
                  type: array
                  items: { $ref: "#/components/schemas/Header" }
      responses:
        "200":
          description: >-
            For each height, one line with a Commitment, and then its witness_len bytes. A last line with the
            fields error and status replaces the first witness that is not available.
          content: { application/x-witness-range: {} }
        "404":
          $ref: "#/components/responses/Error"
          description: The first witness is not available. The error has a state.
        default: { $ref: "#/components/responses/Error" }

  /v1/history/{height}/{block_hash}:
    parameters:
      - $ref: "#/components/parameters/Height"
      - $ref: "#/components/parameters/BlockHash"
    put:
      operationId: importWitness
      security: [{ token: [] }]
      summary: Durably store a witness from a backup, if it matches the signed commitment
      parameters:
        - name: timeout_ms
          in: query
          description: How long to wait for readiness, and for the commitment.
          schema: { $ref: "#/components/schemas/Unsigned", default: 5000 }
        - name: signature
          in: query
          description: The producer's signature, for a commitment that no node has any more.
          schema: { $ref: "#/components/schemas/Signature" }
      requestBody:
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200": { $ref: "#/components/responses/Commitment" }
        "404":
          $ref: "#/components/responses/Error"
          description: No commitment was found. The error has a state.
        "409":
          $ref: "#/components/responses/Error"
          description: The commitment or the signature is for other bytes, or the height is beyond the retention.
        default: { $ref: "#/components/responses/Error" }

  /v1/evidence:
    get:
      operationId: listEvidence
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: List recorded faults in the order of their IDs
      parameters:
        - name: after
          in: query
          description: Return only items with a higher ID. IDs are positive, and not consecutive.
          schema: { $ref: "#/components/schemas/Unsigned" }
        - name: limit
          in: query
          description: Return at most this many items, and never more than 1000.
          schema: { $ref: "#/components/schemas/Unsigned" }
      responses:
        "200":
          description: The items.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Evidence" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/peers:
    get:
      operationId: listPeers
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: List connected, dialed, penalized and banned peers
      responses:
        "200":
          description: The peers.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Peer" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/peers/ban:
    post:
      operationId: banPeer
      security: [{ token: [] }]
      summary: Disconnect a peer, and refuse its connections and queries
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BanRequest" } } }
      responses:
        "200":
          description: The peer's new state, which is on disk. A repeated call changes nothing.
          content: { application/json: { schema: { $ref: "#/components/schemas/Peer" } } }
        "400": { $ref: "#/components/responses/Error", description: "No peer or several match, it cannot be banned, or 4,096 are banned." }
        default: { $ref: "#/components/responses/Error" }

  /v1/peers/unban:
    post:
      operationId: unbanPeer
      security: [{ token: [] }]
      summary: End the operator's ban of a peer
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BanRequest" } } }
      responses:
        "200":
          description: The peer's new state, which is on disk. A repeated call changes nothing.
          content: { application/json: { schema: { $ref: "#/components/schemas/Peer" } } }
        "400": { $ref: "#/components/responses/Error", description: "No peer or several match." }
        default: { $ref: "#/components/responses/Error" }

  /v1/status:
    get:
      operationId: getStatus
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Return the relay's state and its warnings
      responses:
        "200":
          description: The status.
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/timeline/{height}:
    get:
      operationId: listTimelines
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Return when each step of the recent blocks at one height happened at this relay
      parameters:
        - $ref: "#/components/parameters/Height"
      responses:
        "200":
          description: One timeline for each block.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/Timeline" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/network/report:
    post:
      operationId: createNetworkReport
      security: [{ token: [] }]
      summary: Query every roster member about the recent blocks
      description: It takes up to 6 s, and 2 to 4 s more for each 1,000 members. network-report.md explains the figures.
      parameters:
        - name: block_count
          in: query
          description: Members times blocks must not exceed 200,000.
          schema: { type: integer, minimum: 1, maximum: 64, default: 10 }
        - name: last_height
          in: query
          description: The highest height of the report. The default is the chain's tip.
          schema: { $ref: "#/components/schemas/Unsigned" }
      responses:
        "200":
          description: The report.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/NetworkReport" }
        default: { $ref: "#/components/responses/Error" }

  /v1/events:
    get:
      operationId: followEvents
      security: [{ token: [] }, { readOnlyToken: [] }]
      summary: Follow server-sent events
      parameters:
        - name: Last-Event-ID
          in: header
          description: Resume after this event. If that is impossible, the first event is gap.
          schema: { type: string }
      responses:
        "200":
          description: >-
            An endless stream, with a comment after every 15 s of silence. Without Last-Event-ID, it
            starts with an id that has no data. x-events gives the JSON data of each event type.
          content:
            text/event-stream:
              x-events:
                commitment: { $ref: "#/components/schemas/Commitment" }
                state: { $ref: "#/components/schemas/StateChange" }
                evidence: { $ref: "#/components/schemas/Evidence" }
                gap: { type: object, properties: {} }
        default: { $ref: "#/components/responses/Error" }

  /healthz:
    get:
      operationId: getHealth
      summary: Succeed while the process runs
      security: []
      responses:
        "200":
          description: The relay runs.
          content:
            application/json:
              schema: { type: object, required: [healthy], properties: { healthy: { const: true } } }

  /readyz:
    get:
      operationId: getReadiness
      summary: Succeed while the relay has caught up at the next height
      security: []
      responses:
        "200":
          description: The relay is ready.
          content:
            application/json:
              schema: { type: object, required: [ready], properties: { ready: { const: true } } }
        "503": { $ref: "#/components/responses/Error", description: The error has waiting_for unless its code is stopping or signer_unavailable. }

  /metrics:
    get:
      operationId: getMetrics
      summary: Return the metrics
      security: []
      responses:
        "200":
          description: The Prometheus text format.
          content: { text/plain: {} }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: The content of api.token_file. }
    readOnlyToken:
      type: http
      scheme: bearer
      description: The content of api.read_token_file. An operation that does not list it gets 403 forbidden.

  parameters:
    Height: { name: height, in: path, required: true, schema: { $ref: "#/components/schemas/Unsigned" } }
    BlockHash: { name: block_hash, in: path, required: true, schema: { $ref: "#/components/schemas/Hex32" } }
    Epoch:
      name: epoch
      in: query
      description: The relay must have this epoch. Only PUT /v1/chain raises it.
      schema: { type: integer, minimum: 0, maximum: 18446744073709551615, default: 0 }
    TimeoutMs:
      name: timeout_ms
      in: query
      description: How long to wait for the relay to be ready and, in a GET, for the result.
      schema: { type: integer, minimum: 0, maximum: 18446744073709551615, default: 0 }

  responses:
    Error:
      description: An error, such as 400 (invalid request), 401 (no valid token) or 507 (disk failure).
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Chain:
      description: The relay's chain view.
      content: { application/json: { schema: { $ref: "#/components/schemas/Chain" } } }
    Schedule:
      description: The merged schedule.
      content: { application/json: { schema: { $ref: "#/components/schemas/Schedule" } } }
    Commitment:
      description: The signed commitment.
      content: { application/json: { schema: { $ref: "#/components/schemas/Commitment" } } }

  schemas:
    Unsigned: { type: integer, minimum: 0, maximum: 18446744073709551615 }
    OptionalUnsigned: { type: [integer, "null"], minimum: 0 }
    Hex32:
      description: A hash or a public key. Responses use lower case without a prefix.
      type: string
      pattern: "^(0[xX])?[0-9a-fA-F]{64}$"
    Producer:
      description: An Ed25519 public key, or a 20-byte secp256k1 address.
      type: string
      pattern: "^(0[xX])?([0-9a-fA-F]{24})?[0-9a-fA-F]{40}$"
    Signature: { type: string, pattern: "^[0-9a-f]{128}$" }
    State:
      enum:
        - awaiting_commitment
        - awaiting_schedule
        - awaiting_header
        - downloading
        - available
        - unavailable
        - header_mismatch
        - descheduled
        - equivocated
        - pruned

    Error:
      type: object
      required: [code, message, retryable]
      properties:
        code: { type: string, description: A stable identifier. }
        message: { type: string }
        retryable:
          type: boolean
          description: >-
            Whether to repeat the same request. True if the relay only lacks something that can still
            arrive: a peer's message, a turn or header, the rest of a body, space or its signer. False
            if the request contradicts the relay's keys, limits or records.
        state: { $ref: "#/components/schemas/State" }
        signed:
          type: boolean
          description: >-
            False only if the relay has caught up, and knows of no signature for the block. If true,
            publish only the same bytes.
        waiting_for: { enum: [schedule, roster, peers] }
        epoch: { $ref: "#/components/schemas/Unsigned", description: "The relay's epoch, with stale_epoch and unknown_epoch." }

    ScheduleUpdate:
      type: object
      additionalProperties: false
      required: [version, turns]
      properties:
        version: { $ref: "#/components/schemas/Unsigned" }
        turns:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [first_height, last_height, producer]
            properties:
              first_height: { $ref: "#/components/schemas/Unsigned" }
              last_height: { $ref: "#/components/schemas/Unsigned" }
              producer: { $ref: "#/components/schemas/Producer" }

    Schedule:
      type: object
      required: [version, turns]
      properties:
        version: { type: integer, description: "The highest version of any turn, or 0." }
        turns:
          type: array
          items: &versioned-turn
            type: object
            required: [first_height, last_height, producer, version]
            properties:
              first_height: { $ref: "#/components/schemas/Unsigned" }
              last_height: { $ref: "#/components/schemas/Unsigned" }
              producer: { $ref: "#/components/schemas/Producer" }
              version: { $ref: "#/components/schemas/Unsigned" }
        not_applied: &not-applied
          description: >-
            After a PUT, the turns that it did not change because they have a higher version and
            another producer. Absent if there are none.
          type: array
          items: *versioned-turn

    ChainView:
      type: object
      additionalProperties: false
      required: [epoch, turns]
      properties:
        epoch: { $ref: "#/components/schemas/Unsigned", description: Rises with each rollback of the chain. }
        turns: { type: array, items: *versioned-turn, description: "Where turns overlap, the highest version applies." }
        finalized_height: { $ref: "#/components/schemas/OptionalUnsigned", description: The validator needs no witness up to this height. }
        roster_version: { $ref: "#/components/schemas/OptionalUnsigned", description: The highest roster version that the validator knows of. }
        headers:
          description: All unfinalized headers, oldest first. Their roots apply before the view lets the relay accept a witness.
          type: array
          items: { $ref: "#/components/schemas/Header" }

    Chain:
      type: object
      required: [epoch, turns, finalized_height, roster_version]
      properties:
        epoch: { $ref: "#/components/schemas/Unsigned" }
        turns: { type: array, items: *versioned-turn }
        finalized_height: { $ref: "#/components/schemas/OptionalUnsigned" }
        roster_version: { $ref: "#/components/schemas/OptionalUnsigned" }
        not_applied: *not-applied

    Roster:
      type: object
      additionalProperties: false
      required: [version, nodes]
      properties:
        version: { $ref: "#/components/schemas/Unsigned" }
        effective_height: { $ref: "#/components/schemas/Unsigned" }
        max_witness_mib: { type: [integer, "null"], minimum: 1, maximum: 4096 }
        deadline_ms: { type: [integer, "null"], minimum: 100, maximum: 600000 }
        signatures:
          description: Written by `witness-relay roster sign`. Only a signed roster spreads to peers.
          type: array
          maxItems: 32
          items:
            type: object
            required: [signer, signature]
            properties:
              signer: { $ref: "#/components/schemas/Hex32" }
              signature: { type: string, description: An Ed25519 signature in hexadecimal. }
        nodes:
          type: array
          minItems: 1
          items:
            type: object
            additionalProperties: false
            required: [identity, address, region, uplink_mbit]
            properties:
              identity: { $ref: "#/components/schemas/Hex32" }
              address: { type: string, examples: ["relay.example.org:7400", "[2001:db8::1]:7400"] }
              region: { type: string }
              uplink_mbit: { type: integer, minimum: 1, maximum: 1000000 }
              producers: { type: array, items: { $ref: "#/components/schemas/Producer" } }
              private_peer_count: { type: integer, minimum: 0, maximum: 4294967295 }
              name: { type: string, minLength: 1, maxLength: 64, description: "For display. At most 64 bytes, without control characters." }
              archive: { type: boolean, description: The node fetches and keeps every witness. }
              gateway: { type: boolean, description: The node fetches witnesses from another network for its follower group. }

    Header:
      type: object
      additionalProperties: false
      required: [height, block_hash, producer]
      properties:
        height: { $ref: "#/components/schemas/Unsigned" }
        block_hash: { $ref: "#/components/schemas/Hex32" }
        producer:
          $ref: "#/components/schemas/Producer"
          description: The key that the chain registers for the header's author.
        witness_root:
          $ref: "#/components/schemas/Hex32"
          description: The only root that the relay delivers for this block. Without it, the root of an earlier post stays.

    Finalized:
      type: object
      additionalProperties: false
      required: [height]
      properties: { height: { $ref: "#/components/schemas/Unsigned" } }

    Pin:
      type: object
      additionalProperties: false
      required: [witness_root]
      properties:
        witness_root: { $ref: "#/components/schemas/Hex32" }
        witness_len:
          $ref: "#/components/schemas/Unsigned"
          description: Required where both sides of the equivocation have witness_root.

    Verdict:
      type: object
      additionalProperties: false
      required: [result]
      properties:
        result:
          description: invalid blames the producer; error is a local failure and blames nobody.
          enum: [valid, invalid, error]
        witness_root:
          $ref: "#/components/schemas/Hex32"
          description: The Witness-Root of the executed bytes. By default, of those that this relay delivered.

    Announcement:
      type: object
      required: [height, block_hash, witness_len, witness_root, producer, signature]
      properties:
        height: { $ref: "#/components/schemas/Unsigned" }
        block_hash: { $ref: "#/components/schemas/Hex32" }
        witness_len: { $ref: "#/components/schemas/Unsigned" }
        witness_root: { $ref: "#/components/schemas/Hex32" }
        producer: { $ref: "#/components/schemas/Producer" }
        signature: { $ref: "#/components/schemas/Signature" }

    Commitment:
      type: object
      required: [version, chain_id, height, block_hash, witness_len, witness_root, producer, signature, state]
      properties:
        version: { const: 1, description: The version of the signed layout. }
        chain_id: { type: string }
        height: { $ref: "#/components/schemas/Unsigned" }
        block_hash: { $ref: "#/components/schemas/Hex32" }
        witness_len: { $ref: "#/components/schemas/Unsigned" }
        witness_root: { $ref: "#/components/schemas/Hex32" }
        producer: { $ref: "#/components/schemas/Producer" }
        signature: { $ref: "#/components/schemas/Signature" }
        state: { $ref: "#/components/schemas/State" }

    StateChange:
      type: object
      required: [height, block_hash, state]
      properties:
        height: { $ref: "#/components/schemas/Unsigned" }
        block_hash: { $ref: "#/components/schemas/Hex32" }
        state: { $ref: "#/components/schemas/State" }

    Evidence:
      description: The optional fields depend on kind.
      type: object
      required: [id, chain_id, offender, is_proof, kind]
      properties:
        id: { $ref: "#/components/schemas/Unsigned" }
        chain_id: { type: string }
        offender:
          $ref: "#/components/schemas/Producer"
          description: A producer key for invalid_witness and equivocation; otherwise a peer's identity.
        is_proof: { type: boolean, description: Whether a third party can verify the item. }
        kind:
          enum: [invalid_chunk, invalid_signature, malformed_frame, unrequested_bytes, invalid_witness, equivocation]
        commitment: { $ref: "#/components/schemas/Announcement" }
        chunk_index: { $ref: "#/components/schemas/Unsigned" }
        reason: { type: string }
        byte_count: { $ref: "#/components/schemas/Unsigned" }
        first: { $ref: "#/components/schemas/Announcement" }
        second: { $ref: "#/components/schemas/Announcement" }

    BanRequest:
      type: object
      required: [peer]
      properties:
        peer: { type: string, description: "An identity, its first 8 or more digits, or the name of a roster entry." }

    Peer:
      type: object
      required: [identity, connected, role, penalty_count, ban_count, demoted]
      properties:
        identity: { $ref: "#/components/schemas/Hex32" }
        name: { type: [string, "null"], description: From the newest roster that lists it. }
        connected: { type: boolean }
        banned: { type: boolean, description: The operator has banned it. }
        temporary_ban_ms: { $ref: "#/components/schemas/OptionalUnsigned", description: The remaining time of a ban for its offenses. }
        role: { enum: [roster, configured, private, observer, upstream] }
        penalty_count: { type: integer, description: Offenses since the relay started. }
        ban_count: { type: integer, description: Disconnections as a penalty. }
        rtt_us: { $ref: "#/components/schemas/OptionalUnsigned" }
        demoted: { type: boolean, description: "It has an overdue request, which is no penalty." }
        release: { type: [string, "null"], description: "The release and commit that a connected peer names, in its own text." }
        extensions: { type: array, items: { type: string }, description: The wire extensions that the connection uses. }
        roster_version: { $ref: "#/components/schemas/OptionalUnsigned" }
        roster_hash: { type: [string, "null"], description: The hash of the latest roster that the peer reports. }
        chunk_bytes_received: { $ref: "#/components/schemas/Unsigned" }
        chunk_bytes_sent: { $ref: "#/components/schemas/Unsigned" }
        invalid_bytes_received: { $ref: "#/components/schemas/Unsigned" }
        useless_bytes_received: { $ref: "#/components/schemas/Unsigned" }
        address: { type: [string, "null"], description: The remote end of the connection. }
        dial_error: { type: [string, "null"], description: Why and when the last dial of a disconnected peer failed. }

    Status:
      type: object
      required: [version, chain_id, identity, ready, finalized_height, schedule_last_height, roster_version, warnings]
      properties:
        version: { type: string }
        commit: { type: string, description: "The abbreviated hash of the commit that was built, or unknown." }
        chain_id: { type: string }
        identity: { $ref: "#/components/schemas/Hex32" }
        producers: { type: array, items: { $ref: "#/components/schemas/Producer" } }
        ready: { type: boolean }
        waiting_for: { enum: [schedule, roster, peers, null] }
        finalized_height: { $ref: "#/components/schemas/OptionalUnsigned" }
        epoch: { $ref: "#/components/schemas/Unsigned" }
        header_height: { $ref: "#/components/schemas/OptionalUnsigned" }
        tip_height: { $ref: "#/components/schemas/OptionalUnsigned" }
        schedule_last_height: { $ref: "#/components/schemas/OptionalUnsigned" }
        roster_version: { $ref: "#/components/schemas/OptionalUnsigned" }
        roster_hash: { type: [string, "null"], description: The hash of that roster without its signatures. }
        active_roster_version: { $ref: "#/components/schemas/OptionalUnsigned" }
        connected_peer_count: { $ref: "#/components/schemas/Unsigned" }
        oldest_height: { $ref: "#/components/schemas/OptionalUnsigned", description: The lowest height at which this relay holds a witness. }
        archive: { type: boolean, description: The relay fetches and keeps every witness. }
        missing_witness_count: { $ref: "#/components/schemas/OptionalUnsigned", description: "The witnesses that an archive lacks, except live ones. It is null instead of 0 until the archive has caught up." }
        uptime_s: { $ref: "#/components/schemas/Unsigned" }
        started_at: { $ref: "#/components/schemas/Unsigned", description: The Unix time of the start in microseconds. }
        warnings: { type: array, items: { type: string } }
        counters:
          description: Totals since the start, for diagnosis. Their names are not stable.
          type: object
          additionalProperties: { $ref: "#/components/schemas/Unsigned" }

    Flow:
      description: One direction of a block's transfer. Every value of a producer's download is 0.
      type: object
      required: [byte_count, estimate_min_mbit, estimate_max_mbit, waits]
      properties:
        byte_count: { $ref: "#/components/schemas/Unsigned", description: "This witness's bytes, without received duplicates." }
        estimate_min_mbit: { $ref: "#/components/schemas/Unsigned", description: The relay's lowest estimate of its link. }
        estimate_max_mbit: { $ref: "#/components/schemas/Unsigned" }
        waits:
          description: >-
            Microseconds by cause, which add up to duration_us: pacer_us, socket_us, offers_us, peers_us, core_us, disk_us and memory_us.
            See Diagnose in operation.md. The causes may change between releases.
          type: object
          additionalProperties: { $ref: "#/components/schemas/Unsigned" }

    NetworkReport:
      description: A field that ends in _at is in microseconds since the Unix epoch, on this relay's clock. A null time is infinite.
      type: object
      required: [chain_id, reported_by, created_at, roster_version, deadline_us, findings, blocks, regions, accusations, members]
      properties:
        chain_id: { type: string }
        reported_by: { $ref: "#/components/schemas/Hex32" }
        created_at: { $ref: "#/components/schemas/Unsigned" }
        roster_version: { $ref: "#/components/schemas/Unsigned" }
        deadline_us: { $ref: "#/components/schemas/Unsigned" }
        findings:
          type: array
          items:
            type: object
            required: [kind, subject, heights, cause, description]
            properties:
              kind: { enum: [producer, network, announcement, region, host] }
              subject: { type: string, description: "A producer key for the first two kinds, either that or a member's identity for announcement, a region, or a member's identity." }
              heights: { type: array, items: { $ref: "#/components/schemas/Unsigned" } }
              cause: { type: [string, "null"], description: What the late members most often waited for. }
              description: { type: string }
        blocks:
          description: In ascending order.
          type: array
          items:
            type: object
            required: [height, block_hash, producer, witness_len, started_at, two_thirds, last, slowest, on_time_count, late_count, missing_count]
            properties:
              height: { $ref: "#/components/schemas/Unsigned" }
              block_hash: { $ref: "#/components/schemas/Hex32" }
              producer: { $ref: "#/components/schemas/Producer" }
              witness_len: { $ref: "#/components/schemas/OptionalUnsigned", description: Null if this relay has only the header. }
              started_at: { $ref: "#/components/schemas/Unsigned", description: The origin of the block's times. }
              two_thirds: { $ref: "#/components/schemas/MeasuredTime" }
              is_two_thirds_unknown: { type: boolean, description: "two_thirds is null, because the members of unknown_count decide whether it is on time." }
              last: { $ref: "#/components/schemas/MeasuredTime" }
              is_last_unknown: { type: boolean, description: "last is null, because those members decide whether it is finite." }
              slowest: { $ref: "#/components/schemas/MeasuredTime" }
              on_time_count: { $ref: "#/components/schemas/Unsigned" }
              late_count: { $ref: "#/components/schemas/Unsigned" }
              missing_count: { $ref: "#/components/schemas/Unsigned", description: Members that have answered and lack the witness. }
              unknown_count: { $ref: "#/components/schemas/Unsigned", description: Members with is_unknown. The other counts omit them. The times are then upper bounds. }
        regions:
          type: array
          items:
            type: object
            required: [region, member_count, answered_count, median_us, on_time_count]
            properties:
              region: { type: string }
              member_count: { $ref: "#/components/schemas/Unsigned" }
              answered_count: { $ref: "#/components/schemas/Unsigned" }
              median_us: { $ref: "#/components/schemas/OptionalUnsigned", description: "Over all members and blocks, except the unknown deliveries." }
              unknown_count: { $ref: "#/components/schemas/Unsigned" }
              on_time_count: { $ref: "#/components/schemas/Unsigned" }
        accusations:
          type: array
          items:
            type: object
            required: [offender, kind, accusers]
            properties:
              offender: { type: string, description: An identity or a producer key. }
              kind: { type: string, description: "A kind of evidence, or stall." }
              accusers: { type: array, items: { $ref: "#/components/schemas/Hex32" } }
        members: { type: array, items: { $ref: "#/components/schemas/MemberReport" } }
    MeasuredTime:
      type: [object, "null"]
      required: [time_us, uncertainty_us]
      properties:
        time_us: { $ref: "#/components/schemas/Unsigned" }
        uncertainty_us: { $ref: "#/components/schemas/Unsigned" }
        identity: { $ref: "#/components/schemas/Hex32", description: Only in slowest. }
    MemberReport:
      type: object
      required: [identity, name, region, address, status, error, answer]
      properties:
        identity: { $ref: "#/components/schemas/Hex32" }
        name: { type: [string, "null"] }
        region: { type: string }
        address: { type: string }
        status: { enum: [answered, unreachable, refused, invalid_reply, unsupported] }
        error: { type: [string, "null"] }
        answer:
          type: [object, "null"]
          required: [release, is_ready, clock_offset_us, clock_uncertainty_us, deliveries, signed_content, signature]
          properties:
            release: { type: string }
            is_ready: { type: boolean }
            clock_offset_us: { type: integer, description: How far its clock is ahead. The times are corrected for it. }
            clock_uncertainty_us: { $ref: "#/components/schemas/Unsigned" }
            signed_content: { type: string, description: "The summary of protocol.md, in hexadecimal." }
            signature: { type: string }
            deliveries:
              description: One for each block. Times count from its started_at.
              type: array
              items:
                type: object
                required: [announced_us, completed_us, cause, cause_us, estimate_mbit, is_published_here, first_copy_sent_us]
                properties:
                  announced_us: { type: [integer, "null"] }
                  completed_us: { $ref: "#/components/schemas/OptionalUnsigned" }
                  cause: { type: [string, "null"], description: What the member waited for longest. }
                  cause_us: { $ref: "#/components/schemas/OptionalUnsigned" }
                  estimate_mbit: { $ref: "#/components/schemas/OptionalUnsigned", description: "The lowest estimate of the publisher's uplink, or of another member's downlink." }
                  is_published_here: { type: boolean }
                  is_unknown: { type: boolean, description: "The member has lost its timeline, and may have been on time." }
                  first_copy_sent_us: { $ref: "#/components/schemas/OptionalUnsigned" }
    Timeline:
      description: A field that ends in _at is in microseconds since the Unix epoch, or null if the step has not happened.
      type: object
      required: [height, block_hash, producer, witness_len, announced_at, sources, stalls]
      properties:
        height: { $ref: "#/components/schemas/Unsigned" }
        block_hash: { $ref: "#/components/schemas/Hex32" }
        producer: { $ref: "#/components/schemas/Producer" }
        witness_len: { $ref: "#/components/schemas/Unsigned" }
        announced_at: { $ref: "#/components/schemas/Unsigned" }
        announced_by: { type: [string, "null"], description: "A peer's identity, or null if published here." }
        header_at: { $ref: "#/components/schemas/OptionalUnsigned" }
        persisted_at: { $ref: "#/components/schemas/OptionalUnsigned" }
        first_chunk_at: { $ref: "#/components/schemas/OptionalUnsigned" }
        completed_at: { $ref: "#/components/schemas/OptionalUnsigned" }
        first_copy_sent_at: { $ref: "#/components/schemas/OptionalUnsigned", description: When the producer had sent every chunk once. }
        recipients:
          description: The peers that got the producer's first copy. Empty at any other relay.
          type: array
          items:
            type: object
            required: [peer, completed_at]
            properties:
              peer: { $ref: "#/components/schemas/Hex32" }
              completed_at: { $ref: "#/components/schemas/OptionalUnsigned", description: When its offer of the whole witness arrived. }
        activity:
          description: What the relay did while the transfer was open, until its last chunk or, at the producer, the end of the first copy.
          type: [object, "null"]
          required: [duration_us, frame_count, upload, download]
          properties:
            duration_us: { $ref: "#/components/schemas/Unsigned" }
            frame_count: { $ref: "#/components/schemas/Unsigned", description: Frames of every kind that were received in that time. }
            upload: { $ref: "#/components/schemas/Flow" }
            download: { $ref: "#/components/schemas/Flow" }
        host:
          description: The kernel's figures for a period that encloses the activity, sampled every 100 ms. Null without /proc, or before the next sample.
          type: [object, "null"]
          required: [duration_us, cpu_us, steal_us]
          properties:
            duration_us: { $ref: "#/components/schemas/Unsigned" }
            cpu_us: { $ref: "#/components/schemas/Unsigned", description: All of the relay's threads. }
            loop_cpu_us: { $ref: "#/components/schemas/OptionalUnsigned", description: The event loop's thread. }
            run_queue_us: { $ref: "#/components/schemas/OptionalUnsigned", description: That thread was runnable and had no core. }
            steal_us: { $ref: "#/components/schemas/Unsigned", description: The mean over the host's cores. }
            throttled_us: { $ref: "#/components/schemas/OptionalUnsigned", description: "The sum over the cores, or null if no cgroup had a CPU quota at the start." }
        read_started_at: { $ref: "#/components/schemas/OptionalUnsigned" }
        read_completed_at: { $ref: "#/components/schemas/OptionalUnsigned" }
        pauses:
          description: Times during which the relay's own process did not run.
          type: array
          items:
            type: object
            required: [started_at, duration_us]
            properties:
              started_at: { $ref: "#/components/schemas/Unsigned" }
              duration_us: { $ref: "#/components/schemas/Unsigned" }
        sources:
          type: array
          items:
            type: object
            required: [peer, byte_count]
            properties:
              peer: { $ref: "#/components/schemas/Hex32" }
              byte_count: { $ref: "#/components/schemas/Unsigned" }
        stalls:
          type: array
          items:
            type: object
            required: [peer, started_at, duration_us]
            properties:
              peer: { $ref: "#/components/schemas/Hex32" }
              started_at: { $ref: "#/components/schemas/Unsigned" }
              duration_us: { $ref: "#/components/schemas/Unsigned" }
