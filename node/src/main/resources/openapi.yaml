# Nodes serve this at /v1/openapi.json. They add each operation's security and its default response from their table of routes,
# and the schemas of the records that dev.tidewater.node.openapi.OpenApi lists.
openapi: 3.1.0
info:
  title: Tidewater
  version: "1"
  description: Every node of a job serves all of this. Tokens are needed only if the nodes were given --secrets.
paths:
  /v1/keys/{key}:
    get:
      operationId: readKey
      summary: The job's committed view of a key.
      parameters:
        - {name: key, in: path, required: true, description: Percent-encoded bytes., schema: {type: string}}
        - {name: typed, in: query, description: "Whether a numeric key is given in decimal, and not as its bytes.", schema: {type: boolean}}
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: The view, which is never older than one whose read ended before this one began.
          headers: &position
            Tidewater-Epoch: {description: The epoch of the range that answered., schema: {type: integer}}
            Tidewater-Offset: {description: The input offset that its state has reached., schema: {type: integer}}
            Tidewater-Partition: {description: "The partition of your topic that the offset is of. It is absent if the offset is of an internal topic.", schema: {type: integer}}
          content: {application/json: {schema: {}}}
        "404":
          description: The key's owner has no state for it.
          headers: *position
          content: &failure {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
  /v1/state:
    get:
      operationId: readState
      summary: A named value, map or list, or a stage's view, for several keys.
      parameters:
        - name: key
          in: query
          required: true
          schema: {type: array, items: {type: string}, minItems: 1, maxItems: 1000}
        - {name: name, in: query, description: "The state; without it, the view.", schema: {type: string}}
        - {name: stage, in: query, description: Needed only if more than one could be meant., schema: {type: string}}
        - {name: from, in: query, description: The first of a map's keys or a list's positions., schema: {type: string}}
        - {name: until, in: query, description: The first that is left out., schema: {type: string}}
        - {name: limit, in: query, description: The most entries for each key., schema: {type: integer, default: 1000, maximum: 10000}}
        - &versions {name: versions, in: query, description: Adds to each value the version that a mend needs., schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: One result for each key, in order. Each is read as it would be alone.
          content:
            application/json:
              schema:
                type: object
                required: [stage, results]
                properties:
                  stage: {type: string}
                  results:
                    type: array
                    items:
                      type: object
                      required: [key, epoch, offset]
                      properties:
                        key: {}
                        epoch: {type: integer}
                        partition: {type: integer, description: "The partition of your topic that the offset is of. It is absent if the offset is of an internal topic."}
                        offset: {type: integer}
                        value: {description: Of a value or a view; null if there is none.}
                        version: {type: string}
                        entries: {type: array, items: {type: object, properties: {at: {}, value: {}, version: {type: string}}}}
                        next: {description: "If the limit was reached, where to go on from. Pass it as from."}
  /v1/scan:
    get:
      operationId: scanState
      summary: One page of a value, map or list of all a stage's keys. It needs the token that operates.
      parameters:
        - &scanName {name: name, in: query, required: true, description: The state., schema: {type: string}}
        - &scanStage {name: stage, in: query, description: Needed only if more than one could be meant., schema: {type: string}}
        - &scanPrefix {name: prefix, in: query, description: Only the keys whose bytes begin with this., schema: {type: string}}
        - &scanLimit {name: limit, in: query, description: The most values or entries in the page., schema: {type: integer, default: 1000, maximum: 10000}}
        - {name: cursor, in: query, description: The next of the page before., schema: {type: string}}
        - *versions
      responses:
        "200": &scanPage
          description: Each key is read as it would be alone. A page may be short or empty, and only one without next is the last.
          content:
            application/json:
              schema:
                type: object
                required: [stage, results]
                properties:
                  stage: {type: string}
                  results: {type: array, description: "As those of /v1/state, for the keys that have the state.", items: {type: object}}
                  next: {type: string}
    post:
      operationId: scanStateFromLongCursor
      summary: The same, for a cursor that is too long for a URL.
      parameters: [*scanName, *scanStage, *scanPrefix, *scanLimit, *versions]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ScanFrom"}}}
      responses:
        "200": *scanPage
  /v1/mend:
    post:
      operationId: mendKey
      summary: Changes one value or map entry of one key. After a 503 it may still be made, and the same request can be sent again.
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
        - {name: name, in: query, required: true, description: The state., schema: {type: string}}
        - {name: stage, in: query, description: Needed only if more than one could be meant., schema: {type: string}}
        - {name: at, in: query, description: The key of a map's entry., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id, reason, version]
              properties:
                id: {type: string, description: The key takes only one change with this id.}
                reason: {type: string}
                version: {type: string, description: "As it was read, or none for what does not exist."}
                value: {description: As a read shows one.}
                delete: {type: boolean, description: Instead of a value.}
      responses:
        "200":
          description: The change is committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Mended"}}}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/Refused"}
  /v1/savepoints:
    post:
      operationId: takeSavepoint
      summary: Begins a savepoint of the running job, and with stop ends all its processing there.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SavepointInfoOrder"}}}
      responses:
        "200":
          description: It has begun. Ask for it by its id until its status is complete or failed.
          content: &savepoint {application/json: {schema: {$ref: "#/components/schemas/SavepointInfo"}}}
        "409": {$ref: "#/components/responses/Refused"}
    get:
      operationId: listSavepoints
      summary: The savepoints of every job in the store.
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavepointInfoAll"}}}
  /v1/savepoints/{id}:
    get:
      operationId: findSavepoint
      summary: One savepoint.
      parameters:
        - $ref: "#/components/parameters/savepoint"
      responses:
        "200": {description: Complete or not., content: *savepoint}
        "404": &noSavepoint {description: There is no such savepoint., content: *failure}
    delete:
      operationId: deleteSavepoint
      summary: Deletes a savepoint, or gives up on one that is being taken.
      parameters:
        - $ref: "#/components/parameters/savepoint"
        - {name: force, in: query, description: Even if it is incomplete or in use., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: It is gone.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavepointInfoDeleted"}}}
        "404": *noSavepoint
        "409": {$ref: "#/components/responses/Refused"}
  /v1/detachments/{id}:
    post:
      operationId: detachSavepoint
      summary: Asks the jobs that started from a savepoint to copy what they still read of it, so that it can be deleted.
      parameters:
        - $ref: "#/components/parameters/savepoint"
      responses:
        "200": {description: They have been asked. It is in use until they are done., content: *savepoint}
        "404": *noSavepoint
        "409": {$ref: "#/components/responses/Refused"}
  /v1/exports/{id}:
    get:
      operationId: exportSavepoint
      summary: All the state in a savepoint, or one stage or state of it.
      parameters:
        - $ref: "#/components/parameters/savepoint"
        - {name: stage, in: query, description: Only this stage., schema: {type: string}}
        - {name: name, in: query, description: "Only this value, map or list.", schema: {type: string}}
      responses:
        "200": {description: "JSON lines, streamed.", content: {application/jsonl: {schema: {type: string}}}}
        "404": *noSavepoint
        "409": {$ref: "#/components/responses/Refused"}
  /v1/status:
    get:
      operationId: status
      summary: Whether the job is healthy, its plans, and every worker and range.
      responses:
        "200":
          description: As old as each worker's last heartbeat.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
  /v1/capacity:
    get:
      operationId: capacity
      summary: How many workers should be running, for whatever starts machines.
      responses:
        "200":
          description: >-
            Keep wanted_machines running. It rises ahead of a scheduled growth, and falls only as released workers finish
            handing over.
          content: {application/json: {schema: {$ref: "#/components/schemas/Capacity"}}}
  /v1/rescale:
    post:
      operationId: rescale
      summary: Runs the job on this many workers, without stopping it.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Rescale"}, example: {workers: 8}}}
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/repartition:
    post:
      operationId: repartition
      summary: Moves ranges among the job's workers, without stopping it.
      description: >-
        The action is split (the target is a range; by default the busiest), merge (a partition; by default all neighbours
        on one worker), rebalance (none) or drain (a worker).
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Repartition"}, example: {action: drain, target: w3}}
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/follow-input:
    post:
      operationId: followInput
      summary: Goes on with an input that has gained partitions, and keeps all state.
      description: >-
        A job does this by itself unless it may have missed a number of partitions, or cannot be sure of each key's order. The answer
        says which. It is refused if no worker has seen more partitions than the job reads. With `all_producers_use` it
        only says that nothing more is sent by an older number, so that events need not wait for their keys' old partitions.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/FollowInput"}
            example: {stage: metering, partition_counts: [50, 60], confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/reset-input:
    post:
      operationId: resetInput
      summary: Goes on with an input that was created again or lost records, and keeps all state.
      description: >-
        The position is earliest, latest, past-gaps for a table, or offsets by partition such as 0=120,3=75. Only partitions that are blocked because
        they were trimmed, truncated or created again are changed, and it is refused if there are none.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ResetInput"}
            example: {stage: metering, to: earliest, confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/skip-record:
    post:
      operationId: skipRecord
      summary: Skips the one record or timer that blocks a range, and keeps all state.
      description: >-
        Name it as the status does, with either an offset or a timer. It is dropped unless dead_letter is true. It is refused if
        no worker reports that it is blocked or stuck there, unless force is true.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SkipRecord"}
            example: {stage: metering, topic: events, partition: 3, offset: 1041, confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/retry-record:
    post:
      operationId: retryRecord
      summary: Runs the job's code again on a record or timer on which it has hung.
      description: Name it as the status does. If it hangs again, that costs another worker a restart.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RetryRecord"}
            example: {stage: metering, topic: events, partition: 3, offset: 1041, confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/believe-time:
    post:
      operationId: believeTime
      summary: Says that a leap in event time is right, and that the older events after it are late.
      description: Name the record as the status does. With `always`, its stage never asks again.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/BelieveTime"}
            example: {stage: metering, topic: events, partition: 3, offset: 1041, confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/accept-loss:
    post:
      operationId: acceptLoss
      summary: Goes on after an output or a journal has lost its newest records.
      description: It covers the losses that the status names just then, and is refused if there is none.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AcceptLoss"}
            example: {confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/accept-store:
    post:
      operationId: acceptStore
      summary: Goes on with a store that was emptied or restored from a backup.
      description: The leading controller's store becomes the job's. It is refused unless that store lacks the job's latest marker.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/AcceptStore"}
            example: {confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/worker-gone:
    post:
      operationId: workerGone
      summary: Says that a failed worker's machine is off, so that its failover need not wait for it.
      description: It accepts no loss. It is refused while the job takes the worker for alive, and once its failover is over.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WorkerGone"}
            example: {worker: w7, confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/raise-feature-level:
    post:
      operationId: raiseFeatureLevel
      summary: Ends an upgrade of Tidewater itself, and with it the way back.
      description: Without a level, the job goes to the highest that the leading controller supports. It is refused if a worker, or a controller that answers, does not support the level.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RaiseFeatureLevel"}
            example: {confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/replace-journal:
    post:
      operationId: replaceJournal
      summary: Goes on after the journal topic was deleted, with the state that the workers still have.
      description: It is refused unless the topic has been created again and every worker that has ranges still runs. With go_back, the ranges of the others go back to their last snapshots, which repeats results.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ReplaceJournal"}
            example: {confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/order-join:
    post:
      operationId: orderJoin
      summary: Says which row a join gives an event where timestamps and the order of arrival disagree.
      description: Give `stamps` or `arrival` for `by`. It holds from then on, and may be given before the join asks. `default` withdraws the answer.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/OrderJoin"}
            example: {stage: priced, by: stamps, confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/reject-schema:
    post:
      operationId: rejectSchema
      summary: Sends the records of a schema that the job does not know to the dead letters.
      description: >-
        Give exactly one of ids, all_except and lift. The verdict lasts until it is lifted, or until the job can read such a record.
        It is refused if the stage has no dead-letter topic.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RejectSchema"}
            example: {stage: orders, ids: "9", confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/resume-output:
    post:
      operationId: resumeOutput
      summary: Resends or skips the records that block an output, and keeps all state.
      description: >-
        The action is resend, which may duplicate the records in doubt, or skip, which may lose them. It covers all the topic's
        blocked partitions unless one is named. It is refused if nothing is blocked, or if more than max_records are in doubt.
        The action adopt-partitions has the job spread its keys over all the partitions of an output that has gained some.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ResumeOutput"}
            example: {topic: usage, action: resend, confirm: true}
      responses:
        "200": {$ref: "#/components/responses/Remedy"}
        "409": {$ref: "#/components/responses/Refused"}
  /v1/health:
    get:
      operationId: health
      summary: For a liveness probe.
      responses:
        "200": {description: The engine's thread is not stuck.}
  /v1/ready:
    get:
      operationId: ready
      summary: For a readiness probe.
      responses:
        "200": {description: "This node has started and, if it is a worker, has joined and warmed up."}
  /metrics:
    get:
      operationId: metrics
      summary: This node's metrics and, from the leading controller, the job's.
      responses:
        "200": {description: In Prometheus's text format., content: {text/plain: {schema: {type: string}}}}
  /v1/scene:
    get:
      operationId: scene
      summary: All that the console shows of one moment.
      responses:
        "200":
          description: With hot keys, recent rejects and the progress of each move.
          content: {application/json: {schema: {$ref: "#/components/schemas/Scene"}}}
  /v1/trends:
    get:
      operationId: trends
      summary: Throughput, lag and latency over time.
      responses:
        "200":
          description: By the second and by the minute.
          content: {application/json: {schema: {$ref: "#/components/schemas/SceneTrends"}}}
  /:
    get:
      operationId: console
      summary: The web console.
      responses:
        "200": {description: Its page., content: {text/html: {schema: {type: string}}}}
  /console/{file}:
    get:
      operationId: consoleFile
      summary: One of the console's scripts, styles or images.
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The file.}
  /v1/openapi.json:
    get:
      operationId: openApi
      summary: This description.
      responses:
        "200": {description: OpenAPI 3.1., content: {application/json: {schema: {type: object}}}}
components:
  securitySchemes:
    readToken: {type: http, scheme: bearer, description: One from read.token.}
    operateToken: {type: http, scheme: bearer, description: One from operate.token.}
  parameters:
    savepoint: {name: id, in: path, required: true, schema: {type: string}}
    stale:
      name: stale
      in: query
      description: Accepts a faster answer that is committed but may be old.
      schema: {type: boolean, default: false}
  responses:
    Plan:
      description: >-
        The plan, which is in the control log and under way. With dry_run, the moves that it would make, and nothing has
        changed. missing_workers counts wanted workers that the job lacks; it grows when they come.
      content:
        application/json:
          schema: {anyOf: [{$ref: "#/components/schemas/Planned"}, {$ref: "#/components/schemas/Preview"}]}
    Remedy:
      description: What the remedy gives up. It has been applied, and is durable, only if the request had confirm set to true.
      content: {application/json: {schema: {$ref: "#/components/schemas/RemedyResult"}}}
    Refused:
      description: Nothing has changed.
      content: *failure
    Failure:
      description: >-
        400 if the request makes no sense, 401 or 403 if it lacks the right token, and 503 if the node could not find out.
        A command that is answered with 503 may still take effect.
      content: *failure
