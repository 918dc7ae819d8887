openapi: 3.0.3
info:
  title: roundtrip HTTP API
  version: "1"
  description: |
    Every node serves this API, and any node may be asked. Requests carry `Authorization: Bearer TOKEN`.
    The read-only token allows the operations without `x-operator-only`; the operator token allows all.

    Account IDs are JSON strings. `{job}` is a job's name, or `latest` for the newest complete job.
    A rank interval `[first, end]` includes `first` and excludes `end`.

    A streamed result comes from one snapshot, which the response headers describe. If a stream fails
    after it has begun, its last line is an `Error` object, and the connection closes without the final
    HTTP chunk, so that every HTTP client reports an incomplete body.

    Limits: 4 MiB per request body, 64 KiB per request header, 10,000 accounts per batch or page,
    1,024 bytes per account ID, 1,024 connections per node.
security:
  - bearer: []
paths:
  /:
    get:
      operationId: getStatusPage
      summary: The status page. It holds no data and asks for a token.
      security: []
      responses:
        "200": {description: The page., content: {text/html: {schema: {type: string}}}}
  /health:
    get:
      operationId: getHealth
      summary: Whether this node is registered with a coordinator.
      security: []
      responses:
        "200":
          description: The node is ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        "503":
          description: The node is starting or cut off.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics of this node; the coordinator adds those of the cluster and the jobs.
      responses:
        "200": {description: Text exposition format., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: The nodes, as the coordinator sees them.
      responses:
        "200":
          description: The nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/decommission:
    post:
      operationId: decommissionNode
      summary: Copies a node's data to other nodes and removes it from the cluster.
      x-operator-only: true
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, description: "The node's `id`."}
      responses:
        "200":
          description: The request is recorded; the node's `state` shows the progress.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    get:
      operationId: listJobs
      summary: All jobs, oldest first.
      responses:
        "200":
          description: The jobs.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/JobStatus"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}:
    parameters:
      - $ref: "#/components/parameters/Job"
    put:
      operationId: submitJob
      summary: Submits a job. Idempotent; another specification under the same name is a `conflict`.
      x-operator-only: true
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JobSpecification"}}}
      responses:
        "200": {$ref: "#/components/responses/JobStatus"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getJob
      summary: A job's status.
      parameters:
        - name: wait_seconds
          in: query
          description: Delays the reply by up to this time, until the job is complete, failed or cancelled.
          schema: {type: number, minimum: 0, maximum: 60, default: 0}
      responses:
        "200": {$ref: "#/components/responses/JobStatus"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteJob
      summary: Deletes a job and its results.
      x-operator-only: true
      responses:
        "200":
          description: The job is deleted.
          content:
            application/json:
              schema: {type: object, required: [deleted], properties: {deleted: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/cancel:
    parameters:
      - $ref: "#/components/parameters/Job"
    post:
      operationId: cancelJob
      summary: Stops a job and keeps what it has committed.
      x-operator-only: true
      responses:
        "200": {$ref: "#/components/responses/JobStatus"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/resume:
    parameters:
      - $ref: "#/components/parameters/Job"
    post:
      operationId: resumeJob
      summary: Continues a cancelled or failed job from what it has committed.
      x-operator-only: true
      responses:
        "200": {$ref: "#/components/responses/JobStatus"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/cycles:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: streamCycles
      summary: Streams exactly the cycles of the finished ranges, in canonical rotation and in no fixed order.
      parameters:
        - {name: format, in: query, schema: {type: string, enum: [csv, jsonl], default: csv}}
        - {name: account, in: query, schema: {type: string}, description: Only cycles through this account.}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/ReachableOnly"
      responses:
        "200":
          description: "CSV `length,account_1,...,account_K` with a header row, or one JSON object per line."
          headers:
            Roundtrip-Partial:
              description: False only if the job is complete and no range is left out.
              schema: {type: boolean}
            Roundtrip-Finished-Ranges:
              description: "Rank intervals such as `0-10,25-40`. A long list continues in further fields of this name."
              schema: {type: string}
          content:
            text/csv: {schema: {type: string}}
            application/x-ndjson: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/components:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: streamComponents
      summary: Streams CSV `account,component,component_size`. Available after the SCC phase.
      responses:
        "200": {description: CSV with a header row., content: {text/csv: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/ranks:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: streamRanks
      summary: Streams CSV `account,rank`. A cycle belongs to the range that holds its lowest rank.
      responses:
        "200": {description: CSV with a header row., content: {text/csv: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/component:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: getComponent
      summary: The components of accounts, in request order. An unknown account is an `unknown_account` error.
      parameters:
        - {name: account, in: query, required: true, schema: {type: array, items: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/AccountComponents"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: getComponentBatch
      summary: The components of a batch of accounts. An unknown account has null in its other fields.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accounts]
              properties:
                accounts: {type: array, maxItems: 10000, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/AccountComponents"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/members:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: listMembers
      summary: One page of the members of an account's component.
      parameters:
        - {name: account, in: query, required: true, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: cursor, in: query, schema: {type: string}, description: "`next_cursor` of the previous page."}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [component, component_size, members, next_cursor]
                properties:
                  component: {type: string}
                  component_size: {type: integer}
                  members: {type: array, items: {type: string}}
                  next_cursor: {type: string, nullable: true, description: Null on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/largest-components:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: listLargestComponents
      summary: The largest components, by descending size.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 10}}
      responses:
        "200":
          description: The components.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [component, component_size]
                  properties: {component: {type: string}, component_size: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/segments:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: listSegments
      summary: One snapshot of the finished ranges and their segments.
      parameters:
        - $ref: "#/components/parameters/ReachableOnly"
      responses:
        "200":
          description: The snapshot.
          content:
            application/json:
              schema:
                type: object
                required: [partial, finished_ranges, segments]
                properties:
                  partial: {type: boolean}
                  finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
                  segments:
                    type: array
                    items:
                      type: object
                      required: [id, size, checksum, replicas]
                      properties:
                        id: {type: string}
                        size: {type: integer}
                        checksum: {$ref: "#/components/schemas/Digest"}
                        replicas: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/blob:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: readBlob
      summary: Streams the raw bytes of a segment or of a part of the component table.
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: size, in: query, schema: {type: integer, minimum: 0}, description: The rest by default.}
      responses:
        "200":
          description: The bytes.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/verify:
    parameters:
      - $ref: "#/components/parameters/Job"
    post:
      operationId: verifyJob
      summary: Decodes every segment, on all nodes in parallel, and checks checksums, counts and digests.
      parameters:
        - $ref: "#/components/parameters/ReachableOnly"
      responses:
        "200":
          description: All checks passed. A mismatch is a `corrupt` error.
          content:
            application/json:
              schema:
                type: object
                required: [verified, partial, finished_ranges, segment_count, cycle_count, cycle_digest]
                properties:
                  verified: {type: boolean}
                  partial: {type: boolean}
                  finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
                  segment_count: {type: integer}
                  cycle_count: {type: integer}
                  cycle_count_by_length: {type: array, items: {type: integer}}
                  cycle_digest: {$ref: "#/components/schemas/Digest"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/export:
    parameters:
      - $ref: "#/components/parameters/Job"
    post:
      operationId: exportJob
      summary: Writes the results to a directory, from every node that sees it. Replies when all is written.
      x-operator-only: true
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [directory]
              properties:
                directory:
                  type: string
                  description: An absolute path as the addressed node sees it, or `s3://BUCKET/PREFIX`. It must be empty or absent.
                format: {type: string, enum: [parquet, csv], default: parquet}
                reachable_only: {type: boolean, default: false}
      responses:
        "200":
          description: The content of `manifest.json`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    Job: {name: job, in: path, required: true, schema: {type: string}}
    ReachableOnly:
      name: reachable_only
      in: query
      description: Leaves out the finished ranges that have an unreachable segment, instead of failing.
      schema: {type: boolean, default: false}
  responses:
    Error:
      description: An error.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    JobStatus:
      description: The job's status.
      content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
    AccountComponents:
      description: One element per requested account.
      content:
        application/json:
          schema:
            type: array
            items:
              type: object
              required: [account, component, component_size]
              properties:
                account: {type: string}
                component: {type: string, nullable: true}
                component_size: {type: integer, nullable: true}
  schemas:
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            message: {type: string}
            code:
              type: string
              description: |
                With the HTTP status: invalid_input 400, unauthorized 401, forbidden 403, not_found 404,
                unknown_job 404, unknown_account 404, method_not_allowed 405, conflict 409,
                not_finished 409 (the phase that produces the answer has not committed), too_large 413,
                corrupt 500, internal 500, unavailable 503 (a retry may succeed), disk_full 507.
              enum: [invalid_input, unauthorized, forbidden, not_found, unknown_job, unknown_account,
                     method_not_allowed, conflict, not_finished, too_large, corrupt, internal, unavailable,
                     disk_full]
    Digest: {type: string, pattern: "^[0-9a-f]{16}$"}
    RankIntervals:
      type: array
      description: Ascending and disjoint; adjacent ranges are merged.
      items: {type: array, minItems: 2, maxItems: 2, items: {type: integer}}
    Health:
      type: object
      required: [ready, id]
      properties:
        ready: {type: boolean}
        id: {type: string}
    Cluster:
      type: object
      required: [nodes]
      properties:
        nodes:
          type: array
          items:
            type: object
            required: [id, state, endpoint, pid, data_dir, metadata_member, coordinator]
            properties:
              id: {type: string, description: "The peer address, `host:port`."}
              state: {type: string, description: "`up`, `down`, or a transitional state."}
              endpoint: {type: string, description: The URL of the node's API.}
              pid: {type: integer, nullable: true}
              data_dir: {type: string}
              metadata_member: {type: boolean}
              coordinator: {type: boolean}
    JobSpecification:
      type: object
      required: [inputs]
      properties:
        inputs: {type: array, items: {type: string}, description: "Absolute paths, globs or `s3://` URLs."}
        min_length: {type: integer, default: 1}
        max_length: {type: integer, default: 6}
        partitions: {type: integer, description: Chosen by the planner if absent.}
        strategy: {type: string, enum: [dfs, join]}
        count_only: {type: boolean}
        source_column: {type: string}
        target_column: {type: string}
        node_local: {type: boolean}
        expect_files: {type: integer}
        max_rejected_rows: {type: integer}
    JobStatus:
      type: object
      required: [job, state, reason, phase, partial, range_count, finished_range_count, finished_ranges,
                 max_length, account_count, edge_count, cycle_count, cycle_count_by_length, cycle_digest,
                 component_count, largest_component_size, component_digest, partition_count, phase_seconds,
                 network_bytes, spilled_bytes, segment_bytes]
      properties:
        job: {type: string}
        state: {type: string, enum: [queued, running, stalled, complete, failed, cancelled]}
        reason: {type: string, description: "Explains `stalled` and `failed`; otherwise empty."}
        phase: {type: string, enum: [ingest, scc, partition, search, done]}
        partial: {type: boolean}
        range_count: {type: integer}
        finished_range_count: {type: integer}
        finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
        max_length: {type: integer}
        account_count: {type: integer}
        edge_count: {type: integer}
        cycle_count: {type: integer, description: Like the next two, it covers the finished ranges only.}
        cycle_count_by_length: {type: array, items: {type: integer}, description: "`max_length` elements, from length 1."}
        cycle_digest: {$ref: "#/components/schemas/Digest"}
        component_count: {type: integer}
        largest_component_size: {type: integer}
        component_digest: {$ref: "#/components/schemas/Digest"}
        partition_count: {type: integer}
        phase_seconds: {type: object, additionalProperties: {type: number}}
        network_bytes: {type: integer}
        spilled_bytes: {type: integer}
        segment_bytes: {type: integer}
    Manifest:
      type: object
      required: [job, format, partial, finished_ranges, cycle_count, cycle_digest, component_digest, files]
      properties:
        job: {type: string}
        format: {type: string}
        partial: {type: boolean}
        finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
        cycle_count: {type: integer}
        cycle_digest: {$ref: "#/components/schemas/Digest"}
        component_digest: {$ref: "#/components/schemas/Digest"}
        files: {type: array, items: {type: object}}
