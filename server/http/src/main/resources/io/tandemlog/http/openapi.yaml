openapi: 3.1.0
info:
  title: Tandem
  version: "1"
  description: The HTTP interface of a Tandem node. Every node serves all streams of its cluster.
servers:
  - url: /
security:
  - bearer: []
  - {}
paths:
  /v1/commit:
    post:
      operationId: commit
      summary: Commit one transaction, or one per line of application/x-ndjson
      parameters:
        - name: Idempotency-Key
          in: header
          description: The idempotency_key of a single transaction, without enclosing quotation marks. Every transaction needs this header or that field.
          schema: { type: string, minLength: 1 }
        - name: seen_timestamp
          in: query
          description: Orders the transactions after a record's timestamp, or after the Tandem-Timestamp header of a response from another node.
          schema: { type: integer, format: int64, minimum: 0 }
        - name: timeout_ms
          in: query
          schema: { type: integer, minimum: 1, maximum: 600000, default: 30000 }
        - name: fail_fast
          in: query
          description: Answers UNAVAILABLE or DISK_FULL at once if a partition of the transaction accepts no writes, and QUOTA_EXCEEDED at once also for JSON lines.
          schema: { type: boolean, default: false }
      requestBody:
        required: true
        content:
          application/json: &transaction
            schema: { $ref: "#/components/schemas/Transaction" }
          application/x-ndjson: *transaction
      responses:
        "200":
          description: The result, or one result or error per line, in the order of the lines.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/CommitResult" }
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/CommitResult"
                  - $ref: "#/components/schemas/Error"
        default: &error
          $ref: "#/components/responses/Error"
  /v1/read:
    get:
      operationId: read
      summary: Read one snapshot of streams
      parameters:
        - { name: stream, in: query, schema: { $ref: "#/components/schemas/StreamNames" } }
        - { name: prefix, in: query, description: Replaces stream., schema: { type: string } }
        - $ref: "#/components/parameters/From"
        - { name: to, in: query, description: "The position before which the read ends. Default: tail.", schema: { type: [string, integer] } }
        - name: limit
          in: query
          description: The most records of each stream.
          schema: { type: integer, format: int64, minimum: 0 }
      responses: &records
        "200":
          description: One record per line. After a late error, the last line is an Error and the connection is aborted.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/Record" }
        default: *error
    post:
      operationId: readMany
      summary: Read one snapshot of more streams than a URL holds
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Has either streams or prefix.
              additionalProperties: false
              properties:
                streams: { $ref: "#/components/schemas/StreamNames" }
                prefix: { type: string }
                from: { $ref: "#/components/schemas/Position" }
                to: { type: [string, integer] }
                limit: { type: integer, format: int64, minimum: 0 }
      responses: *records
  /v1/stat:
    get:
      operationId: stat
      summary: Get the offsets, cursors and metadata of streams
      parameters:
        - $ref: "#/components/parameters/Streams"
      responses: &states
        "200":
          description: One stream per line.
          content:
            application/x-ndjson:
              schema: { $ref: "#/components/schemas/StreamState" }
        default: *error
    post:
      operationId: statMany
      summary: Get the states of more streams than a URL holds
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [streams]
              additionalProperties: false
              properties:
                streams: { $ref: "#/components/schemas/StreamNames" }
      responses: *states
  /v1/streams:
    get:
      operationId: listStreams
      summary: List one page of streams, without state and cursors; the last has no header Tandem-Next-Page
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: after, in: query, description: Only names after this one., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
        - { name: page, in: query, description: The Tandem-Next-Page header of the previous page., schema: { type: string } }
        - { name: snapshot, in: query, description: The Tandem-Snapshot header of an earlier page. It is for use with after., schema: { type: string } }
      responses: *states
  /v1/lag:
    get:
      operationId: listLags
      summary: List the streams that have the most records from a cursor on, largest first
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: cursor, in: query, required: true, schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 } }
      responses:
        "200":
          description: One stream per line.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [stream, next_offset, cursor, lag, first_offset]
                properties:
                  stream: { type: string }
                  next_offset: { $ref: "#/components/schemas/Offset" }
                  cursor: { $ref: "#/components/schemas/CursorValue" }
                  lag: { $ref: "#/components/schemas/CursorValue" }
                  first_offset: { $ref: "#/components/schemas/Offset" }
        default: *error
  /v1/explain:
    get:
      operationId: explain
      summary: Describe a stream's partition, pending transactions and followers
      parameters:
        - $ref: "#/components/parameters/Stream"
      responses: &document
        "200":
          description: A JSON object.
          content:
            application/json:
              schema: { type: object }
        default: *error
  /v1/follow:
    get:
      operationId: follow
      summary: Follow one stream, or every stream with a prefix, as server-sent events
      parameters:
        - { name: stream, in: query, schema: { type: string } }
        - { name: prefix, in: query, description: Replaces stream., schema: { type: string } }
        - $ref: "#/components/parameters/From"
        - { name: headers_only, in: query, schema: { type: boolean, default: false } }
        - name: Last-Event-ID
          in: header
          description: The id of the last event, OFFSET@HISTORY, or a bare offset. Resumes after it, and overrides from.
          schema: { type: string, pattern: "^-?[0-9]+(@[0-9a-f]{18}([0-9a-f]{16})?)?$" }
      responses: &events
        "200":
          description: The events opened, record (a Record), caught_up, prefix_opened, and ended, prefix_ended and closed (each an Error).
          content:
            text/event-stream:
              schema: { type: string }
        default: *error
    post:
      operationId: resumePrefixFollow
      summary: Follow every stream with a prefix, from the positions so far
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix]
              additionalProperties: false
              properties:
                prefix: { type: string }
                from: { $ref: "#/components/schemas/Position" }
                offsets: { $ref: "#/components/schemas/SocketRequest/properties/offsets" }
                headers_only: { type: boolean }
      responses: *events
  /v1/websocket:
    get:
      operationId: openWebSocket
      summary: Follow many streams over one WebSocket
      description: >-
        The caller sends one SocketRequest per message, and receives JSON arrays of events. A browser
        offers the subprotocols tandem.v1 and tandem.token.BASE64URL instead of an Authorization header.
      responses:
        "101": { description: The connection is a WebSocket. }
        default: *error
  /v1/tunnel:
    get:
      operationId: openTunnel
      summary: Carry the binary client protocol over a WebSocket
      description: The TypeScript client uses it. The credential is in the protocol's first frame.
      security: []
      responses:
        "101": { description: The connection is a WebSocket. }
        default: *error
  /v1/status:
    get:
      operationId: getClusterStatus
      summary: Get the document of "tandem status --json"
      parameters:
        - { name: activity, in: query, description: "Adds the traffic history, the busiest streams, the slowest follows, splits and backups.", schema: { type: boolean } }
        - { name: history_s, in: query, schema: { type: integer, minimum: 1, maximum: 600, default: 10 } }
        - { name: limit, in: query, description: The most streams and follows., schema: { type: integer, minimum: 1, maximum: 100, default: 10 } }
      responses: *document
  /v1/node:
    get:
      operationId: getNodeStatus
      summary: Get this node's commit latencies and slowest follows
      responses: *document
  /metrics:
    get:
      operationId: getMetrics
      summary: Get this node's metrics in the Prometheus text format
      responses:
        "200":
          description: The metrics.
          content:
            text/plain:
              schema: { type: string }
        default: *error
  /live:
    get:
      operationId: checkLive
      summary: Check that the node's process responds
      security: []
      responses:
        "200": { description: "The process responds, even if it is starting, stopping, cut off or in no cluster." }
  /ready:
    get:
      operationId: checkReady
      summary: Check that the node serves and reaches most of its cluster
      security: []
      responses:
        "200": { description: The node is ready. }
        "503": { description: "The node is starting, stopping, cut off or in no cluster." }
  /rejoined:
    get:
      operationId: checkRejoined
      summary: Check that the node is ready, and has voted and led again since its start
      security: []
      responses:
        "200": { description: A rollout may restart the next node. }
        "503": { description: "The node is not ready, or is still catching up or taking its leaderships back." }
components:
  securitySchemes:
    bearer: { type: http, scheme: bearer, description: A token or the cluster's secret. }
  parameters:
    Stream: { name: stream, in: query, required: true, schema: { type: string } }
    Streams: { name: stream, in: query, required: true, schema: { $ref: "#/components/schemas/StreamNames" } }
    From: { name: from, in: query, schema: { $ref: "#/components/schemas/Position" } }
  responses:
    Error:
      description: A refusal or a failure.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
  schemas:
    StreamNames: { type: array, items: { type: string } }
    Offset: { type: integer, format: int64, minimum: 0 }
    CursorValue:
      type: [integer, string]
      description: A signed 64-bit integer. Responses use a decimal string if its magnitude exceeds 2^53 - 1.
    Headers: { type: object, additionalProperties: { type: string } }
    Metadata: { type: object, additionalProperties: { type: string }, description: At most 4 KiB. }
    Timestamp: { type: string, description: "Microseconds since 1970, in decimal." }
    Position:
      type: [string, integer]
      default: earliest
      description: An offset, earliest, tail, last:N, cursor:NAME, or a time such as time:2027-01-08T10:00:00Z or time:-10m.
    Transaction:
      type: object
      additionalProperties: false
      properties:
        appends:
          type: array
          maxItems: 10000
          items:
            type: object
            required: [stream]
            additionalProperties: false
            description: Has either data or data_base64.
            properties:
              stream: { type: string }
              data: { type: string }
              data_base64: { type: string, contentEncoding: base64 }
              expected_offset: { $ref: "#/components/schemas/Offset" }
              headers: { $ref: "#/components/schemas/Headers" }
        cursors:
          type: array
          maxItems: 1024
          items:
            type: object
            required: [stream, name]
            additionalProperties: false
            properties:
              stream: { type: string }
              name: { type: string }
              expect: { $ref: "#/components/schemas/CursorValue" }
              set: { $ref: "#/components/schemas/CursorValue" }
              remove: { type: boolean, default: false }
        close: { type: array, maxItems: 1024, items: { type: string } }
        metadata:
          type: array
          maxItems: 1024
          items:
            type: object
            required: [stream, set]
            additionalProperties: false
            properties:
              stream: { type: string }
              set: { $ref: "#/components/schemas/Metadata" }
        trims:
          type: array
          maxItems: 1024
          items:
            type: object
            required: [stream, offset]
            additionalProperties: false
            properties:
              stream: { type: string }
              offset: { $ref: "#/components/schemas/Offset" }
        idempotency_key: { type: string }
        sender: { type: string, description: "Default: the first stream." }
        ordered: { type: boolean, default: true }
    CommitResult:
      type: object
      required: [status, duplicate, timestamp, offsets]
      properties:
        line: { type: integer }
        status: { const: committed }
        duplicate: { type: boolean }
        timestamp: { $ref: "#/components/schemas/Timestamp" }
        offsets: { type: array, items: { $ref: "#/components/schemas/Offset" } }
    Error:
      type: object
      required: [status, error, retryable, message]
      properties:
        line: { type: integer }
        status:
          enum: [failed, unknown]
          description: With failed, nothing was or will be written; with unknown, it may have been.
        error: { type: string, examples: [CONDITION_FAILED] }
        retryable: { type: boolean, description: True only if the same request may succeed later and cannot write a duplicate. }
        message: { type: string }
        stream: { type: string }
        condition: { type: string }
        actual: { $ref: "#/components/schemas/CursorValue" }
        first_offset: { $ref: "#/components/schemas/Offset" }
        original: { type: object, description: "For KEY_MISMATCH, the key's timestamp and offsets." }
    Record:
      type: object
      required: [stream, offset, timestamp, transaction, sender, next_position]
      properties:
        stream: { type: string }
        offset: { $ref: "#/components/schemas/Offset" }
        timestamp: { $ref: "#/components/schemas/Timestamp" }
        transaction: { type: string }
        sender: { type: string }
        next_position: { type: string, description: "OFFSET@HISTORY, from which a follow resumes after this record." }
        headers: { $ref: "#/components/schemas/Headers" }
        data: { type: string }
        data_base64: { type: string, contentEncoding: base64, description: Replaces data that is not UTF-8. }
        data_length: { type: integer, description: Replaces data that is not empty with headers_only. }
    StreamState:
      type: object
      required: [stream, first_offset, next_offset]
      properties:
        stream: { type: string }
        first_offset: { $ref: "#/components/schemas/Offset" }
        next_offset: { $ref: "#/components/schemas/Offset" }
        state: { enum: [empty, active, deleted] }
        closed: { type: boolean }
        metadata: { $ref: "#/components/schemas/Metadata" }
        cursors: { type: object, additionalProperties: { $ref: "#/components/schemas/CursorValue" } }
    SocketRequest:
      type: object
      required: [type]
      additionalProperties: false
      properties:
        type: { enum: [follow, credit, unfollow] }
        prefix: { type: string, description: Replaces streams in follow and unfollow. }
        streams: { $ref: "#/components/schemas/StreamNames" }
        from: { $ref: "#/components/schemas/Position" }
        offsets:
          type: object
          additionalProperties:
            anyOf:
              - $ref: "#/components/schemas/Offset"
              - { type: string, description: "OFFSET@HISTORY: a record's next_position, or an offset with the history of an opened event." }
        credit: { type: integer, format: int64, minimum: 0, description: Records for each stream. }
        headers_only: { type: boolean }
