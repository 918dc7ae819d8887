openapi: 3.0.3
info:
  title: roundtrip HTTP API
  version: "1"
  description: |
    Every node serves this API, and any node may be asked. Requests carry `Authorization: Bearer TOKEN`.
    The read-only token allows the operations without `x-operator-only`; the operator token allows all.

    Account IDs are JSON strings. `{job}` is a job's name, `latest` for the newest complete job, or `latest:SERIES` for that of a series.
    A rank interval `[first, end]` includes `first` and excludes `end`.

    A streamed result comes from one snapshot, which the response headers describe. If a stream fails
    after it has begun, its last line is an `Error` object, and the connection closes inside an HTTP chunk.
    If the node dies, the connection is reset. To check a body without relying on the HTTP client or on
    proxies, compare it with `Roundtrip-Row-Count` or `Roundtrip-Byte-Count`, or pass `end_line=true`.

    Every GET operation also answers HEAD, with the same headers and no body.

    Limits: 4 MiB per request body, 64 KiB per request header, 10,000 accounts per batch or page,
    1,024 bytes per account ID, 1,024 connections and 8 concurrent streams per node. A request that has
    waited 30 s for memory, or a stream 10 s for a slot, is an `unavailable` error. An unknown query
    parameter, or an unknown key in a job specification, is an `invalid_input` error.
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
          description: The node is starting or cut off, or is a seed whose etcd member is outside the quorum.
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
      summary: The nodes, as the coordinator sees them after it has pinged each.
      responses:
        "200":
          description: The nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/backup:
    get:
      operationId: streamBackup
      summary: A backup file of the metadata. Its last line has a checksum, so a restore refuses a cut one.
      x-operator-only: true
      parameters:
        - $ref: "#/components/parameters/EndLine"
      responses:
        "200": {description: The file., content: {application/x-ndjson: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/uploads:
    post:
      operationId: uploadBackup
      summary: Stores a backup file, or its next part of at most 4 MiB, for a restore. A new upload replaces the earlier one.
      x-operator-only: true
      parameters:
        - {name: upload, in: query, schema: {type: string}, description: "From the first part's response; absent or empty for that part."}
        - {name: offset, in: query, schema: {type: integer, format: int64, default: 0}, description: "Of this part in the file."}
        - {name: file_bytes, in: query, schema: {type: integer, format: int64}, description: "The size of the whole file; by default that of this part. The first part fails with `disk_full` if the seeds lack the space to restore such a file."}
      requestBody:
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The part is stored.
          content:
            application/json:
              schema:
                type: object
                required: [upload, size_bytes]
                properties:
                  upload: {type: string}
                  size_bytes: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/restore:
    post:
      operationId: restoreBackup
      summary: Verifies the upload, and replaces the metadata by it.
      x-operator-only: true
      parameters:
        - {name: upload, in: query, required: true, schema: {type: string}}
        - {name: overwrite, in: query, schema: {type: boolean, default: false}, description: "Restores even if the cluster has jobs."}
      responses:
        "200":
          description: The restore is recorded, and has ended when `GET /v1/cluster` answers again.
          content:
            application/json:
              schema:
                type: object
                required: [entry_count, unix_time_ms]
                properties:
                  entry_count: {type: integer, format: int64}
                  unix_time_ms: {type: integer, format: int64, description: When the backup was made.}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/decommission:
    post:
      operationId: decommissionNode
      summary: Copies a node's data to other nodes and removes it from the cluster.
      x-operator-only: true
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, description: "The node's `id`."}
        - $ref: "#/components/parameters/IfVersion"
      responses:
        "200":
          description: The request is recorded. The node may be turned off once its `state` is `decommissioned`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node}/version:
    get:
      operationId: getNodeVersion
      summary: The value for `if_version`. It changes when the node restarts.
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, description: "The node's `id`."}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: The named tokens, by name.
      x-operator-only: true
      responses:
        "200":
          description: The tokens.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/NamedToken"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}/version:
    get:
      operationId: getTokenVersion
      summary: The value for `if_version`. An unused name has one too.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string, maxLength: 128}}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, maxLength: 128}}
    post:
      operationId: addToken
      summary: Makes a token that every node accepts at once. A name that is taken is a `conflict`.
      x-operator-only: true
      parameters:
        - {name: role, in: query, schema: {type: string, enum: [read-only, operator], default: read-only}}
        - $ref: "#/components/parameters/IfVersion"
      responses:
        "200":
          description: The only response that has the token itself.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/NamedToken"
                  - {type: object, required: [token], properties: {token: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeToken
      summary: Answers after 2 s, when no node accepts the token any more.
      x-operator-only: true
      parameters:
        - $ref: "#/components/parameters/IfVersion"
      responses:
        "200":
          description: The token is revoked.
          content:
            application/json:
              schema: {type: object, required: [name], properties: {name: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      operationId: streamAuditLog
      summary: Streams this node's audit log, oldest first.
      x-operator-only: true
      parameters:
        - $ref: "#/components/parameters/EndLine"
      responses:
        "200":
          description: One JSON object per line; docs/audit.md has the keys.
          content:
            application/x-ndjson: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    get:
      operationId: listJobs
      summary: All jobs, oldest first, without `finished_ranges`, `partitions` and `node_usage`.
      responses:
        "200":
          description: The jobs.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/JobSummary"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}:
    parameters:
      - $ref: "#/components/parameters/Job"
    put:
      operationId: submitJob
      summary: Submits a job. Idempotent; another specification under the same name is a `conflict`.
      description: >-
        For an existing job, the response waits until its input has been listed again. If a file was added, changed or
        removed, the error is `invalid_input`. If the input cannot be compared now, it is `unavailable`.
      x-operator-only: true
      parameters:
        - $ref: "#/components/parameters/IfVersion"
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
          schema: {type: number, minimum: 0, maximum: 30, default: 0}
      responses:
        "200": {$ref: "#/components/responses/JobStatus"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteJob
      summary: Deletes a job and its results. `latest` is refused.
      x-operator-only: true
      parameters:
        - {name: if_version, in: query, required: true, schema: {type: string}, description: From `GET .../version`.}
      responses:
        "200":
          description: The job is deleted.
          content:
            application/json:
              schema: {type: object, required: [deleted], properties: {deleted: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/version:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: getJobVersion
      summary: The value for `if_version`. A name without a job has one too.
      responses:
        "200": {$ref: "#/components/responses/Version"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/cancel:
    parameters:
      - $ref: "#/components/parameters/Job"
    post:
      operationId: cancelJob
      summary: Stops a job and keeps what it has committed.
      x-operator-only: true
      parameters:
        - $ref: "#/components/parameters/IfVersion"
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
      parameters:
        - $ref: "#/components/parameters/IfVersion"
      responses:
        "200": {$ref: "#/components/responses/JobStatus"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/cycles:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: streamCycles
      summary: Streams exactly the cycles of the finished ranges, in canonical rotation.
      description: >-
        The cycles of an `account` come shortest first, and then by their IDs. So do all cycles with `sorted`, which
        reads every block for each page. Otherwise they have no fixed order.
      parameters:
        - {name: account, in: query, schema: {type: string}, description: Only cycles through this account.}
        - {name: sorted, in: query, schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/RowFormat"
        - $ref: "#/components/parameters/CycleLimit"
        - $ref: "#/components/parameters/CycleCursor"
        - $ref: "#/components/parameters/Transfers"
        - $ref: "#/components/parameters/ClosedSince"
        - $ref: "#/components/parameters/ReachableOnly"
        - $ref: "#/components/parameters/EndLine"
      responses:
        "200": {$ref: "#/components/responses/Cycles"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: streamListedCycles
      summary: Streams each cycle with any or all of the listed accounts, once.
      description: >-
        With `limit` or `cursor`, the cycles are ordered like those of one account. Accounts that the job does not
        know are counted in a header. They are an `unknown_account` error with `match` = `all`, or if the list has no
        others.
      parameters:
        - {name: match, in: query, schema: {type: string, enum: [any, all], default: any}}
        - $ref: "#/components/parameters/RowFormat"
        - $ref: "#/components/parameters/CycleLimit"
        - $ref: "#/components/parameters/CycleCursor"
        - $ref: "#/components/parameters/Transfers"
        - $ref: "#/components/parameters/ClosedSince"
        - $ref: "#/components/parameters/ReachableOnly"
        - $ref: "#/components/parameters/EndLine"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accounts]
              description: Any other key is refused.
              properties:
                accounts: {type: array, minItems: 1, maxItems: 100000, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Cycles"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/accounts:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: streamAccounts
      summary: Streams the accounts on a cycle of the finished ranges, with their numbers of cycles.
      parameters:
        - name: top
          in: query
          schema: {type: integer, format: int64, minimum: 0}
          description: Only this many, by descending `cycle_count` and then by ascending ID.
        - $ref: "#/components/parameters/RowFormat"
        - $ref: "#/components/parameters/ClosedSince"
        - $ref: "#/components/parameters/ReachableOnly"
        - $ref: "#/components/parameters/EndLine"
      responses:
        "200":
          description: >-
            CSV `account,cycle_count,length_1,...,length_K` with a header row, or one JSON object per line with
            `account`, `cycle_count` and `cycle_count_by_length`.
          headers:
            Roundtrip-Job-Id: {$ref: "#/components/headers/JobId"}
            Roundtrip-Job: {$ref: "#/components/headers/JobName"}
            Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
            Roundtrip-Indexed: {$ref: "#/components/headers/Indexed"}
            Roundtrip-Partial: {$ref: "#/components/headers/Partial"}
            Roundtrip-Finished-Ranges: {$ref: "#/components/headers/FinishedRanges"}
          content:
            text/csv: {schema: {type: string}}
            application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
            application/x-ndjson: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/components:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: streamComponents
      summary: Streams CSV `account,component,component_size`. Available after the SCC phase.
      parameters:
        - $ref: "#/components/parameters/TableFormat"
        - $ref: "#/components/parameters/EndLine"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/ranks:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: streamRanks
      summary: Streams CSV `account,rank`. A cycle belongs to the range that holds its lowest rank.
      parameters:
        - $ref: "#/components/parameters/TableFormat"
        - $ref: "#/components/parameters/EndLine"
      responses:
        "200": {$ref: "#/components/responses/Table"}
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
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1, maximum: 10000, default: 1000}}
        - {name: cursor, in: query, schema: {type: string}, description: "`next_cursor` of the previous page, of the same job, component and component table."}
      responses:
        "200":
          headers:
            Roundtrip-Job-Id: {$ref: "#/components/headers/JobId"}
            Roundtrip-Job: {$ref: "#/components/headers/JobName"}
            Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [component, component_size, members, next_cursor]
                properties:
                  component: {type: string}
                  component_size: {type: integer, format: int64}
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
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1, maximum: 1000, default: 10}}
      responses:
        "200":
          headers:
            Roundtrip-Job-Id: {$ref: "#/components/headers/JobId"}
            Roundtrip-Job: {$ref: "#/components/headers/JobName"}
            Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
          description: The components.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [component, component_size]
                  properties: {component: {type: string}, component_size: {type: integer, format: int64}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/segments:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: listSegments
      summary: One snapshot of the finished ranges and their segments.
      parameters:
        - name: format
          in: query
          description: "`protobuf` is the internal form that the `roundtrip` program of the same version reads."
          schema: {type: string, enum: [json, protobuf], default: json}
        - name: input_files
          in: query
          description: Adds the list of input files to the `protobuf` form.
          schema: {type: boolean, default: false}
        - $ref: "#/components/parameters/ReachableOnly"
      responses:
        "200":
          description: The snapshot.
          headers:
            Roundtrip-Job-Id: {$ref: "#/components/headers/OptionalJobId"}
            Roundtrip-Job: {$ref: "#/components/headers/JobName"}
            Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
            Roundtrip-Byte-Count: {description: The size of the whole `protobuf` form., schema: {type: integer, format: int64}}
          content:
            application/x-protobuf: {schema: {type: string, format: binary}}
            application/json:
              schema:
                type: object
                required: [partial, finished_ranges, segments, superseded_segments]
                properties:
                  partial: {type: boolean}
                  finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
                  segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
                  account_index_bytes:
                    type: integer
                    format: int64
                    description: Of one copy. It is 0 unless the job has an account index and all of it is reachable.
                  superseded_segments:
                    type: array
                    description: The earlier segments of the ranges that were computed again. Their cycles are also in `segments`.
                    items: {$ref: "#/components/schemas/Segment"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/blob:
    parameters:
      - $ref: "#/components/parameters/Job"
    get:
      operationId: readBlob
      summary: Streams the raw bytes of a segment or of a part of the component table.
      parameters:
        - {name: id, in: query, required: true, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: size, in: query, schema: {type: integer, format: int64, minimum: 0}, description: The rest by default.}
      responses:
        "200":
          description: The bytes.
          headers:
            Roundtrip-Byte-Count: {required: true, description: The size of the whole body., schema: {type: integer, format: int64}}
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
          headers:
            Roundtrip-Job-Id: {$ref: "#/components/headers/JobId"}
            Roundtrip-Job: {$ref: "#/components/headers/JobName"}
            Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
          description: All checks passed. A mismatch is a `corrupt` error.
          content:
            application/json:
              schema:
                type: object
                required: [verified, partial, finished_ranges, segment_count, cycle_count, cycle_digest]
                properties:
                  job: {type: string}
                  verified: {type: boolean}
                  components_verified: {type: boolean}
                  partial: {type: boolean}
                  finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
                  segment_count: {type: integer, format: int64}
                  cycle_count: {type: integer, format: int64}
                  cycle_count_by_length: {type: array, items: {type: integer, format: int64}}
                  cycle_digest: {$ref: "#/components/schemas/Digest"}
        default: {$ref: "#/components/responses/Error"}
  /v1/export-claims:
    get:
      operationId: confirmExport
      summary: Confirms the next change of an export with `needs_confirmation`, on whichever node it runs.
      description: Repeat it until the export is answered, with the highest `sequence` so far as `confirm`.
      x-operator-only: true
      parameters:
        - {name: claim, in: query, required: true, schema: {type: string}}
        - {name: confirm, in: query, schema: {type: integer, format: int64, default: 0}}
      responses:
        "200":
          description: The number of the export's latest change. It is absent if no reachable node runs the export.
          content:
            application/json:
              schema:
                type: object
                properties:
                  sequence: {type: integer, format: int64}
                  mount_hung:
                    type: boolean
                    description: Present if the directory has not answered that node for 20 s. Revoke the claim through another node.
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createExportClaim
      summary: Claims a directory for one `exportJob` request, which is refused once a later export has replaced the claim.
      x-operator-only: true
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [directory]
              properties:
                directory: {type: string, description: As in `exportJob`.}
                overwrite: {type: boolean, default: false, description: As in `exportJob`.}
      responses:
        "200":
          description: The claim.
          content:
            application/json:
              schema: {type: object, required: [claim], properties: {claim: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeExportClaim
      summary: Ends the export that has the claim, on whichever node it runs, and discards its staged files. Idempotent.
      description: On a file system, it restores the earlier export if that was being replaced.
      x-operator-only: true
      parameters:
        - {name: directory, in: query, required: true, schema: {type: string}}
        - {name: claim, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The claim no longer exists.
          content:
            application/json:
              schema: {type: object, required: [revoked], properties: {revoked: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job}/export:
    parameters:
      - $ref: "#/components/parameters/Job"
    post:
      operationId: exportJob
      summary: Writes the results to a directory, from every node that can write to it. Replies when all is written.
      description: The export is abandoned if the client closes its connection.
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
                overwrite: {type: boolean, default: false, description: Replaces an earlier export. A partial result over one with `_SUCCESS` is `conflict`. Requires `claim`.}
                needs_confirmation:
                  type: boolean
                  default: false
                  description: Each visible change waits up to 300 s for `confirmExport`, so that the export ends with its client also behind a proxy. Requires `claim`.
                components_only: {type: boolean, default: false, description: Writes no cycles. A `count_only` job requires it.}
                closed_since: {$ref: "#/components/schemas/ClosedSince"}
                claim:
                  type: string
                  description: |
                    From `createExportClaim`, or the name of an empty file `_IN_PROGRESS-...` that the caller has put in
                    the directory. A node that cannot write under the claim changes nothing, and answers `not_found`
                    for a path and `conflict` for S3. A second request with one claim is `conflict`.
      responses:
        "200":
          description: The content of `manifest.json`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Manifest"}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    RowFormat: {name: format, in: query, schema: {type: string, enum: [csv, jsonl, arrow], default: csv}}
    TableFormat: {name: format, in: query, schema: {type: string, enum: [arrow]}, description: CSV if absent.}
    CycleLimit: {name: limit, in: query, schema: {type: integer, format: int64, minimum: 0}, description: Counts cycles.}
    CycleCursor:
      name: cursor
      in: query
      schema: {type: string}
      description: Empty for the first page, and then the next cursor of the previous one, of the same job, accounts, `match` and `closed_since`.
    Transfers:
      name: transfers
      in: query
      schema: {type: boolean, default: false}
      description: "For a time-ordered job: the rows `cycle_id,hop,transfer_id,source,target,time,amount`, and `currency` if the job has one."
    ClosedSince: {name: closed_since, in: query, schema: {$ref: "#/components/schemas/ClosedSince"}}
    Job: {name: job, in: path, required: true, schema: {type: string}}
    IfVersion:
      name: if_version
      in: query
      description: |
        From `GET .../version`; read it for each command, and send it in every retry. However late the request is executed, it
        then affects no later job, node or token and undoes no later command.
      schema: {type: string}
    ReachableOnly:
      name: reachable_only
      in: query
      description: Leaves out the finished ranges that have an unreachable segment, instead of failing.
      schema: {type: boolean, default: false}
    EndLine:
      name: end_line
      in: query
      description: 'Appends the line `{"end":{"row_count":N}}` to a whole body, in every format.'
      schema: {type: boolean, default: false}
  headers:
    Partial:
      required: true
      description: False only if the job is complete and no range is left out.
      schema: {type: boolean}
    FinishedRanges:
      required: true
      description: "Rank intervals such as `0-10,25-40`. A long list continues in further fields of this name."
      schema: {type: string}
    Indexed:
      description: Whether the answer to a question about accounts comes from the account index. A scan gives the same answer.
      schema: {type: boolean}
    JobId: {required: true, description: "The `job_id` of the job that is read.", schema: {type: string}}
    OptionalJobId: {description: "The `job_id`, in the answers to `getJob` and to `listSegments` as protobuf.", schema: {type: string}}
    JobName: {description: "Only through `latest` or `latest:SERIES`: the name of that job.", schema: {type: string}}
    JobOptions: {description: "Beside `Roundtrip-Job`: its specification as a JSON object, without the inputs and long lists.", schema: {type: string}}
    RowCount:
      description: The rows of the whole body, without the header row and the end line. Absent if it is not known in advance.
      schema: {type: integer, format: int64}
  responses:
    Cycles:
      description: >-
        CSV `length,account_1,...,account_K` with a header row, or one JSON object per line. With `cursor`, `sorted` or a list of accounts,
        the end line also has `cycle_count`, `cycle_count_by_length` and `next_cursor`, which is null after the last page.
      headers:
        Roundtrip-Job-Id: {$ref: "#/components/headers/JobId"}
        Roundtrip-Job: {$ref: "#/components/headers/JobName"}
        Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
        Roundtrip-Row-Count: {$ref: "#/components/headers/RowCount"}
        Roundtrip-Partial: {$ref: "#/components/headers/Partial"}
        Roundtrip-Finished-Ranges: {$ref: "#/components/headers/FinishedRanges"}
        Roundtrip-Indexed: {$ref: "#/components/headers/Indexed"}
        Roundtrip-Account:
          description: The `account` as the cycles spell it, percent-encoded. It may differ with `ids` = `normalized`.
          schema: {type: string}
        Roundtrip-Cycle-Count:
          description: The named accounts' cycles on all pages. Present if `limit` is at most 1,000.
          schema: {type: integer, format: int64}
        Roundtrip-Next-Cursor:
          description: Present if `limit` is at most 1,000 and a page follows.
          schema: {type: string}
        Roundtrip-Unknown-Account-Count:
          description: The listed accounts that are on no kept transfer of the job, if there are any.
          schema: {type: integer, format: int64}
        Roundtrip-Unknown-Account:
          description: The first of those, percent-encoded.
          schema: {type: string}
      content:
        text/csv: {schema: {type: string}}
        application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
        application/x-ndjson: {schema: {type: string}}
    Version:
      description: An opaque version.
      content:
        application/json:
          schema: {type: object, required: [version], properties: {version: {type: string}}}
    Table:
      description: CSV with a header row.
      headers:
        Roundtrip-Job-Id: {$ref: "#/components/headers/JobId"}
        Roundtrip-Job: {$ref: "#/components/headers/JobName"}
        Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
        Roundtrip-Row-Count: {$ref: "#/components/headers/RowCount"}
      content:
        text/csv: {schema: {type: string}}
        application/vnd.apache.arrow.stream: {schema: {type: string, format: binary}}
    Error:
      description: An error.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    JobStatus:
      headers:
        Roundtrip-Job-Id: {$ref: "#/components/headers/OptionalJobId"}
        Roundtrip-Job: {$ref: "#/components/headers/JobName"}
        Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
      description: The job's status.
      content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
    AccountComponents:
      description: One element per requested account.
      headers:
        Roundtrip-Job-Id: {$ref: "#/components/headers/JobId"}
        Roundtrip-Job: {$ref: "#/components/headers/JobName"}
        Roundtrip-Job-Options: {$ref: "#/components/headers/JobOptions"}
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
                component_size: {type: integer, format: int64, nullable: true}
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
    Segment:
      type: object
      required: [id, size, checksum, replicas]
      properties:
        id: {type: string}
        size: {type: integer, format: int64}
        checksum: {$ref: "#/components/schemas/Digest"}
        replicas: {type: array, items: {type: string}}
        cycle_count: {type: integer, format: int64}
        ranks: {type: array, items: {type: integer, format: int64}, description: "Only if superseded: its range, as `[first, end)`."}
    RankIntervals:
      type: array
      description: Ascending and disjoint; adjacent ranges are merged.
      items: {type: array, minItems: 2, maxItems: 2, items: {type: integer, format: int64}}
    Health:
      type: object
      required: [ready, id]
      properties:
        ready: {type: boolean}
        id: {type: string}
    Cluster:
      type: object
      required: [coordinator, nodes]
      properties:
        coordinator: {type: string}
        epoch: {type: integer, format: int64, description: Rises with each election.}
        under_replicated_blob_count: {type: integer, format: int64, description: "At least 1 while any copy is in doubt."}
        unreachable_blob_count: {type: integer, format: int64}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Node:
      type: object
      required: [id, state, endpoint, pid, data_dir, metadata_member, coordinator]
      properties:
        id: {type: string, description: "The peer address, `host:port`."}
        state: {type: string, enum: [up, down, decommissioning, decommissioned]}
        disk_fault: {type: string, nullable: true, description: "Why the node is down, if its data disk has failed or hangs."}
        warning: {type: string, nullable: true, description: "Why the node was slow or failed work in the last 5 minutes, why a seed's etcd member is outside the quorum, or which lost job keeps it decommissioning."}
        endpoint: {type: string, description: The URL of the node's API.}
        pid: {type: integer, format: int64, nullable: true}
        data_dir: {type: string}
        metadata_member: {type: boolean}
        coordinator: {type: boolean}
        machine: {type: string, description: The failure domain.}
        threads: {type: integer, format: int64}
        memory_bytes: {type: integer, format: int64}
        load:
          type: object
          description: From the node's last heartbeat. Totals cover the life of its process.
          properties:
            busy_cores: {type: number}
            cpu_seconds: {type: number}
            worker_count: {type: integer, format: int64}
            resident_bytes: {type: integer, format: int64}
            peak_resident_bytes: {type: integer, format: int64}
            sent_bytes: {type: integer, format: int64}
            spilled_bytes: {type: integer, format: int64}
            blob_count: {type: integer, format: int64}
            stored_bytes: {type: integer, format: int64}
            available_disk_bytes: {type: integer, format: int64}
            dropped_copy_count: {type: integer, format: int64, description: Corrupt copies that were found.}
    JobSpecification:
      type: object
      description: |
        The options of `roundtrip submit`, which docs/cli.md and docs/input.md describe. An empty `min_amount`, `since`,
        `until` or `manifest`, and an `expect_files` of 0, are refused: omit the key, or send null.
      required: [inputs]
      properties:
        inputs: {type: array, items: {type: string}, description: "Absolute paths, globs or `s3://` URIs."}
        min_length: {type: integer, format: int64, default: 1}
        max_length: {type: integer, format: int64, default: 6}
        partitions: {type: integer, format: int64, description: Chosen by the planner if absent.}
        strategy: {type: string, enum: [auto, dfs, join], default: auto}
        count_only: {type: boolean}
        series: {type: string, description: "`latest:SERIES` means the newest complete job of the series."}
        priority: {type: integer, format: int64, minimum: -2147483648, maximum: 2147483647, default: 0, description: A job with a higher one suspends the running job.}
        through_accounts: {type: array, minItems: 1, maxItems: 100000, items: {type: string}, description: Only the cycles with one of these accounts are listed. A status omits the list.}
        ranges: {type: integer, format: int64, description: "For tests. Chosen by the planner if absent. A graph with communities gets at most 65,536 divided by its partitions."}
        search_memory_limit: {type: integer, format: int64, description: For tests. A value from 1 to 1023 counts as 1024.}
        scc_gather_limit: {type: integer, format: int64, description: For tests.}
        source_column: {$ref: "#/components/schemas/EndpointColumns"}
        target_column: {$ref: "#/components/schemas/EndpointColumns"}
        ids: {type: string, enum: [exact, normalized, distinct], description: "If absent, two spellings of one ID fail the job."}
        amount_column: {type: string}
        time_column: {type: string}
        delimiter: {type: string}
        escape: {type: string}
        decimal_separator: {type: string, enum: [".", ","]}
        header: {type: boolean}
        skip_lines: {type: integer, format: int64}
        max_rejected_rows: {type: integer, format: int64}
        skip_check: {type: array, items: {type: string}, description: Names from the table of checks in docs/input.md.}
        closed_dates: {type: array, items: {type: string, format: date}}
        files_from: {type: boolean, description: "`inputs` are exactly the files to read, and no globs or directories."}
        node_local: {type: boolean}
        expect_files: {type: integer, format: int64}
        manifest:
          type: array
          description: A job's status omits it.
          items: {type: object, required: [name], properties: {name: {type: string}, size: {type: integer, format: int64}}}
        time_format: {type: string, description: A strptime format.}
        currency_column: {type: string}
        exchange_rates: {type: object, additionalProperties: {type: number}, description: The rate of each currency.}
        time_ordered: {type: boolean, description: The next five keys require it. See docs/time-ordered.md.}
        allow_equal_times: {type: boolean}
        max_span: {type: string, description: "Such as `48h`, or a number for a numeric time column."}
        max_hop_gap: {type: string}
        min_hop_ratio: {type: string}
        max_hop_ratio: {type: string}
        id_column: {type: string}
        min_amount: {type: string}
        since: {type: string}
        until: {type: string}
        excluded_accounts: {type: array, items: {type: string}, description: A job's status omits it.}
    ClosedSince:
      type: string
      description: Only the cycles of a time-ordered job whose last transfer is at this ISO 8601 time or number, or later.
    EndpointColumns:
      description: A column name or position, or several for a composite ID.
      oneOf: [{type: string}, {type: array, items: {type: string}}]
    Rows:
      type: object
      description: read = kept + filtered + rejected.
      properties:
        read: {type: integer, format: int64}
        kept: {type: integer, format: int64}
        filtered: {type: integer, format: int64}
        rejected: {type: integer, format: int64}
    Answer:
      type: object
      description: A figure is 0 until its phase has committed. Cycle figures cover the finished ranges only.
      required: [job, state, partial, max_length, account_count, edge_count, cycle_count, cycle_count_by_length,
                 cycle_digest, component_count, largest_component_size, component_digest]
      properties:
        job: {type: string}
        job_id: {type: string, description: Differs between two jobs that had the same name.}
        state: {type: string, enum: [queued, running, stalled, complete, failed, cancelled]}
        partial: {type: boolean}
        specification: {$ref: "#/components/schemas/JobSpecification"}
        rows: {$ref: "#/components/schemas/Rows"}
        warnings: {type: array, items: {type: string}, description: About input that is valid but probably unintended.}
        min_length: {type: integer, format: int64}
        max_length: {type: integer, format: int64}
        account_count: {type: integer, format: int64}
        edge_count: {type: integer, format: int64}
        cycle_count: {type: integer, format: int64}
        cycle_count_by_length: {type: array, items: {type: integer, format: int64}, description: "`max_length` elements, from length 1."}
        cycle_digest: {$ref: "#/components/schemas/Digest"}
        component_count: {type: integer, format: int64}
        largest_component_size: {type: integer, format: int64}
        component_digest: {$ref: "#/components/schemas/Digest"}
    JobSummary:
      allOf:
        - $ref: "#/components/schemas/Answer"
        - type: object
          required: [reason, phase, range_count, finished_range_count, partition_count, phase_seconds,
                     network_bytes, spilled_bytes, segment_bytes]
          properties:
            reason: {type: string, description: "Explains `stalled` and `failed`, `queued` behind a stalled job, and `complete` while blobs of the result are destroyed; otherwise empty."}
            error_code: {type: string, nullable: true, description: "The kind of `reason`, as in `Error`."}
            missing_partitions: {type: array, items: {type: integer, format: int64}}
            missing_nodes: {type: array, items: {type: string}}
            phase: {type: string, enum: [ingest, scc, partition, search, done]}
            phase_progress: {type: number, description: From 0 to 1. A hint that a retry resets.}
            range_count: {type: integer, format: int64}
            finished_range_count: {type: integer, format: int64}
            committed_cycle_count: {type: integer, format: int64, description: Includes the committed parts of unfinished ranges.}
            submitted_at: {type: string, format: date-time}
            finished_at: {type: string, format: date-time, nullable: true}
            estimate:
              type: object
              nullable: true
              description: Null until the search is planned.
              properties:
                cycle_count: {type: integer, format: int64}
                segment_bytes: {type: integer, format: int64}
                remaining_seconds: {type: number}
                measured:
                  type: boolean
                  description: |
                    True once the figures come from a sample of the search. Before that they come from the degrees
                    and may be off by orders of magnitude. For a job that does not run, they cover what is committed.
                heaviest_accounts:
                  type: array
                  description: The 20 largest products of the degrees, by ascending rank. Degrees count the edges inside the account's component.
                  items:
                    type: object
                    properties:
                      account: {type: string}
                      in_degree: {type: integer, format: int64}
                      out_degree: {type: integer, format: int64}
                      committed_cycle_count:
                        type: integer
                        format: int64
                        nullable: true
                        description: Of the committed cycles on which it has the lowest rank. Null if an earlier release planned the search.
            input_file_count: {type: integer, format: int64}
            input_bytes: {type: integer, format: int64}
            excluded_account_count: {type: integer, format: int64, description: "The length of the specification's `excluded_accounts`."}
            through_account_count: {type: integer, format: int64, description: "The length of the specification's `through_accounts`."}
            rejected_examples: {type: array, items: {type: string}}
            partition_count: {type: integer, format: int64}
            fits_memory_once: {type: boolean, description: "The nodes have no room for two replicas of every partition, so the second copy is on disk."}
            cut_edge_share: {type: number, nullable: true, description: The share of the edges whose ends are in different partitions.}
            strategy: {type: string, enum: [auto, dfs, join], description: "`auto` until the planner has chosen."}
            strategy_reason: {type: string, description: Why the planner chose it; otherwise empty.}
            phase_seconds:
              type: object
              description: Includes stalls and outages. The interval of a coordinator failover is measured by the two machines' wall clocks.
              additionalProperties: {type: number}
            network_bytes: {type: integer, format: int64}
            spilled_bytes: {type: integer, format: int64}
            segment_bytes: {type: integer, format: int64, description: Of one copy.}
            phase_costs:
              type: object
              additionalProperties:
                type: object
                properties:
                  network_bytes: {type: integer, format: int64}
                  spilled_bytes: {type: integer, format: int64}
                  attempt_count: {type: integer, format: int64}
                  worker_count: {type: integer, format: int64}
            coordinator: {type: string}
            epoch: {type: integer, format: int64}
    JobStatus:
      allOf:
        - $ref: "#/components/schemas/JobSummary"
        - type: object
          required: [finished_ranges]
          properties:
            finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
            partitions:
              description: Empty for an archived job, as is `node_usage`.
              type: array
              items:
                type: object
                properties:
                  storage_nodes: {type: array, items: {type: string}}
                  serving_nodes: {type: array, items: {type: string}}
            node_usage:
              type: array
              items:
                type: object
                properties:
                  node: {type: string}
                  search_cpu_seconds: {type: number}
                  peak_resident_bytes: {type: integer, format: int64}
    NamedToken:
      type: object
      required: [name, role, created_at]
      properties:
        name: {type: string}
        role: {type: string, enum: [read-only, operator]}
        created_at: {type: string, format: date-time}
    Manifest:
      allOf:
        - $ref: "#/components/schemas/Answer"
        - type: object
          required: [manifest_version, format, finished_ranges, input_files, has_components, files]
          properties:
            manifest_version: {type: integer, format: int64}
            program_version: {type: string}
            format: {type: string, enum: [parquet, csv]}
            finished_ranges: {$ref: "#/components/schemas/RankIntervals"}
            export_id: {type: string}
            has_cycles: {type: boolean}
            has_components: {type: boolean}
            has_transfers: {type: boolean}
            closed_since: {type: string, description: "If present, the cycle figures cover only the exported cycles."}
            input_files:
              type: array
              items:
                type: object
                properties:
                  path: {type: string}
                  size: {type: integer, format: int64}
                  modified_ns: {type: integer, format: int64}
                  node: {type: string, description: A node that holds a node-local file.}
            files:
              type: array
              items:
                type: object
                properties:
                  path: {type: string}
                  row_count: {type: integer, format: int64}
                  size: {type: integer, format: int64}
                  sha256: {type: string}
