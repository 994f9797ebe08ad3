openapi: 3.1.0
info:
  title: Rivanne HTTP API
  version: "1"
  description: |
    Orders, fills, statements and status. Every gateway serves the same API.

    Responses hold prices, amounts and order IDs as strings, so that no client rounds them.
    A request may give any number as a string or as a JSON number, which is read exactly.
    An unknown field or parameter is an error.
security:
  - token: []

paths:
  /v1/orders:
    post:
      operationId: submitRequest
      summary: Send a new order, a cancel or a replace
      description: |
        Firm, instrument and client order ID identify the request. Sending it again, to any
        gateway, returns its first final result and never creates a second order.
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Request" }
            example: { firm: 1, client_order_id: A-1, instrument: RV0001, side: buy, price: "9.50", quantity: 100 }
      responses:
        "200":
          description: Accepted, and synced to disk on a majority of replicas. Final.
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "409":
          description: >-
            Unknown. This attempt did nothing, but an archived day may have applied an earlier one.
            Do not retry it unchanged.
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
        "422":
          description: Rejected for `reason`. Final.
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
        "429":
          description: Busy. This attempt did nothing.
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
        "503":
          description: Unavailable. This attempt did nothing.
          content:
            application/json:
              schema:
                oneOf: [{ $ref: "#/components/schemas/Result" }, { $ref: "#/components/schemas/Error" }]
        "504":
          description: Unknown. The request may have been applied; send it again or query it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Result" } } }
    get:
      operationId: queryOrders
      summary: Find an order by client order ID or order ID
      description: Linearizable. Give exactly one of the two IDs.
      parameters:
        - $ref: "#/components/parameters/firm"
        - { name: client_order_id, in: query, schema: { $ref: "#/components/schemas/ClientOrderId" } }
        - { name: order_id, in: query, schema: { type: string, pattern: "^[0-9]+$" } }
        - $ref: "#/components/parameters/instrument"
      responses:
        "200":
          description: The matches. An empty list means "not found".
          content: { application/json: { schema: { $ref: "#/components/schemas/Orders" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "410": { $ref: "#/components/responses/Archived" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/orders/batch:
    post:
      operationId: submitBatch
      summary: Send up to 1,000 requests
      description: |
        Requests for one instrument apply in their order. The batch is not atomic: each request has
        its own result. If one is malformed, none is sent.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Batch" } } }
      responses:
        "200":
          description: One result for each request, in their order.
          content: { application/json: { schema: { $ref: "#/components/schemas/Results" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/orders/mass-cancel:
    post:
      operationId: cancelOrders
      summary: Cancel a firm's live orders
      description: Each shard executes a client order ID once, so a retry cancels no newer order.
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/MassCancel" } } }
      responses:
        "200":
          description: Every shard has executed it.
          content: { application/json: { schema: { $ref: "#/components/schemas/MassCancelResult" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        default:
          description: 409, 413, 422, 429, 503 or 504, as for one request.
          content:
            application/json:
              schema:
                oneOf: [{ $ref: "#/components/schemas/MassCancelResult" }, { $ref: "#/components/schemas/Error" }]

  /v1/orders/live:
    get:
      operationId: listOrders
      summary: List the firm's live orders
      description: They reflect exactly the reports through `report_cursor`. A list of over 100,000 gets 400.
      parameters:
        - $ref: "#/components/parameters/firm"
        - $ref: "#/components/parameters/instrument"
      responses:
        "200":
          description: The orders, by instrument and then oldest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/LiveOrders" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/TooManyReads" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/fills:
    get:
      operationId: readFills
      summary: List a firm's side of its fills
      description: |
        Repeat the request with `cursor` while `has_more` is true; a page can be empty. The pages
        then hold every fill acknowledged before the first request, exactly once and each
        instrument's in order. Keep the last cursor to poll for later fills. The same holds for `busts` and `splits`.
      parameters:
        - $ref: "#/components/parameters/firm"
        - $ref: "#/components/parameters/instrument"
        - $ref: "#/components/parameters/from_epoch"
        - name: to_epoch
          in: query
          description: Inclusive. By default, fills that are not settled yet are included.
          schema: { $ref: "#/components/schemas/Count" }
        - name: cursor
          in: query
          description: The `next_cursor` of the previous page, from any gateway. Overrides `from_epoch` with that of the first page.
          schema: { type: string }
      responses:
        "200":
          description: One page, sorted by epoch.
          content: { application/json: { schema: { $ref: "#/components/schemas/Fills" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: The cursor precedes a restore or recovery. Discard it, and reconcile.
          content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
        "410": { $ref: "#/components/responses/Archived" }
        "429": { $ref: "#/components/responses/TooManyReads" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/statement:
    get:
      operationId: readStatement
      summary: Read a firm's settled cash and positions
      parameters:
        - $ref: "#/components/parameters/firm"
        - $ref: "#/components/parameters/from_epoch"
        - name: to_epoch
          in: query
          description: Inclusive. The default is the last settled epoch.
          schema: { $ref: "#/components/schemas/Count" }
        - name: day
          in: query
          description: A trading day, instead of the epochs.
          schema: { type: integer, minimum: 1 }
      responses:
        "200":
          description: The statement.
          content: { application/json: { schema: { $ref: "#/components/schemas/Statement" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: An epoch of the range is not settled yet.
          content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
        "410": { $ref: "#/components/responses/Archived" }
        "429": { $ref: "#/components/responses/TooManyReads" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/nets:
    get:
      operationId: readEpochs
      summary: Read the next complete epochs, empty ones included
      description: >
        Returns consecutive settled epochs from `from_epoch` on, with the rows of the credential's firms, or of `firm` alone.
        It returns none if `from_epoch` has not settled within `wait_ms`. Continue after the last epoch, on any gateway.
      parameters:
        - $ref: "#/components/parameters/firm"
        - $ref: "#/components/parameters/from_epoch"
        - name: history_id
          in: query
          description: That of the epochs read so far. Send it with every request but the first.
          schema: { type: string }
        - name: to_epoch
          in: query
          description: Inclusive. The response may end before it.
          schema: { $ref: "#/components/schemas/Count" }
        - name: wait_ms
          in: query
          schema: { type: integer, minimum: 0, maximum: 30000, default: 10000 }
        - name: format
          in: query
          schema: { enum: [json, tsv], default: json }
      responses:
        "200":
          description: The epochs.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Epochs" } }
            text/tab-separated-values:
              schema:
                type: string
                description: For each epoch, its rows as lines, and then a line with `#` and its JSON object without `rows`.
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409":
          description: The cluster has another history ID, so the epochs read so far may have other content.
          content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
        "410": { $ref: "#/components/responses/Archived" }
        "429": { $ref: "#/components/responses/TooManyReads" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/instruments:
    get:
      operationId: listInstruments
      summary: List the instruments, with their phases and prices
      parameters:
        - { name: search, in: query, description: "A part of the symbol, in any letter case.", schema: { type: string } }
        - { name: state, in: query, schema: { type: string, enum: [trading, auction, halted, closed, delisted] } }
        - { name: limit, in: query, schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: Every selected instrument.
          content: { application/json: { schema: { $ref: "#/components/schemas/Instruments" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/instruments/changes:
    get:
      operationId: listChanges
      summary: List the announced and past tick changes, delistings and splits
      responses:
        "200":
          description: The changes, by day and instrument.
          content: { application/json: { schema: { $ref: "#/components/schemas/Changes" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/schedule:
    get:
      operationId: getSchedule
      summary: Show the scheduled phase and its next changes
      responses:
        "200":
          description: Without a schedule, the fields are null and the list is empty.
          content: { application/json: { schema: { $ref: "#/components/schemas/Schedule" } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/credit:
    get:
      operationId: readCreditUsage
      summary: Read what the firm uses of its credit limits
      description: It reflects every request that was acknowledged before, and needs every shard.
      parameters:
        - $ref: "#/components/parameters/firm"
      responses:
        "200":
          description: The usage. For a firm without a limit, every other field than `firm` is null.
          content: { application/json: { schema: { $ref: "#/components/schemas/CreditUsage" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/credit/warnings:
    get:
      operationId: listCreditWarnings
      summary: List the credential's firms that use more than 80% of a credit limit
      responses:
        "200":
          description: The ledger's latest count.
          content: { application/json: { schema: { $ref: "#/components/schemas/CreditWarnings" } } }
        "400": { $ref: "#/components/responses/BadRequest" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/trading-day:
    get:
      operationId: getTradingDay
      summary: Show the open trading day
      responses:
        "200":
          description: Today.
          content:
            application/json:
              schema:
                type: object
                required: [trading_day]
                properties:
                  trading_day: { type: integer, minimum: 1 }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/history:
    get:
      operationId: getHistory
      summary: Show the ID of the history that the venue serves
      description: |
        The ID changes when a restore or recovery may have lost acknowledged orders and fills.
        Reconcile whenever it differs from the one that you stored.
      responses:
        "200":
          description: The current history.
          content:
            application/json:
              schema:
                type: object
                required: [history_id]
                properties:
                  history_id: { type: string }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/credential:
    get:
      operationId: describeCredential
      summary: Show what the token may do
      responses:
        "200":
          description: The caller's credential.
          content: { application/json: { schema: { $ref: "#/components/schemas/Credential" } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "503": { $ref: "#/components/responses/Unavailable" }

  /v1/status:
    get:
      operationId: readStatus
      summary: Show the cluster's nodes, shards and counters
      description: Needs a credential issued with `--firms all`. Works with other nodes down, while this gateway serves clients.
      responses:
        "200":
          description: The status. Callers within 200 ms of each other get the same one.
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/Unavailable" }

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The value of `token` in a credential file.

  parameters:
    firm:
      name: firm
      in: query
      schema: { $ref: "#/components/schemas/Firm" }
    instrument:
      name: instrument
      in: query
      description: Only this symbol.
      schema: { type: string }
    from_epoch:
      name: from_epoch
      in: query
      description: Inclusive. The default is the first epoch that is not archived.
      schema: { $ref: "#/components/schemas/Count" }

  responses:
    BadRequest:
      description: The request is malformed, and did nothing.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Unauthorized:
      description: The token is missing, wrong or revoked.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Forbidden:
      description: The credential is read-only, or may not read this.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Archived:
      description: The range or the cursor starts in an archived trading day.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    TooLarge:
      description: The body exceeds 256 KiB.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    TooManyReads:
      description: Too many reads are in progress.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Unavailable:
      description: The gateway, a shard or the ledger cannot answer now.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }

  schemas:
    Count: { type: integer, format: int64, minimum: 0 }
    Counts: { type: array, items: { $ref: "#/components/schemas/Count" } }
    Decimal: { type: string, pattern: "^-?[0-9]+(\\.[0-9]+)?$" }
    Firm: { type: integer, minimum: 1, description: A request may omit it if the credential has one firm. }
    ClientOrderId: { type: string, pattern: "^[ -~]{1,40}$" }
    OrderId: { type: [string, "null"], pattern: "^[0-9]+$", description: Null unless the request was accepted. }
    TradingDay:
      type: integer
      minimum: 1
      description: |
        The day on which a request was first sent. With it, an ID of an earlier day may be used again.
        Without it, an ID of any day is a repeat, and one that an archived day may have used is rejected
        as trading_day_required.
    ResultDay:
      type: [integer, "null"]
      minimum: 1
      description: |
        The day that recorded the result, which for a repeat is that of the first result. If none did,
        the day on which the request was sent; null with trading_day_required, or if it was not sent.
    Side: { type: string, enum: [buy, sell] }
    ResultStatus: { type: string, enum: [accepted, rejected, busy, unavailable, unknown] }
    Reason: { type: [string, "null"], examples: [price_off_tick, settlement_lag, no_leader] }

    Error:
      type: object
      required: [error]
      properties:
        error: { type: string }

    Request:
      type: object
      required: [client_order_id, instrument]
      additionalProperties: false
      description: A new order and a replace also need side, quantity and, for a limit order, price. The price of a market order is absent or 0.
      properties:
        firm: { $ref: "#/components/schemas/Firm" }
        client_order_id: { $ref: "#/components/schemas/ClientOrderId" }
        action: { type: string, enum: [new, cancel, replace], default: new }
        instrument: { type: string }
        side: { $ref: "#/components/schemas/Side" }
        type: { type: string, enum: [limit, market], default: limit }
        time_in_force:
          type: string
          enum: [day, ioc, fok, at_open, at_close]
          description: The default is day, or ioc for a market order.
        price: { $ref: "#/components/schemas/Decimal" }
        quantity:
          type: integer
          format: int64
          description: For a replace, the new total with earlier fills included.
        original_client_order_id:
          $ref: "#/components/schemas/ClientOrderId"
          description: The most recent ID of the order to cancel or replace.
        post_only: { type: boolean, default: false }
        self_trade_prevention:
          type: string
          enum: [none, cancel_incoming, cancel_resting, cancel_both]
          default: none
        trading_day: { $ref: "#/components/schemas/TradingDay" }

    Result:
      type: object
      required: [firm, client_order_id, instrument, result, reason, order_id, trading_day]
      properties:
        firm: { $ref: "#/components/schemas/Firm" }
        client_order_id: { $ref: "#/components/schemas/ClientOrderId" }
        instrument: { type: string }
        result: { $ref: "#/components/schemas/ResultStatus" }
        reason: { $ref: "#/components/schemas/Reason" }
        order_id: { $ref: "#/components/schemas/OrderId" }
        trading_day: { $ref: "#/components/schemas/ResultDay" }

    Batch:
      type: object
      required: [requests]
      additionalProperties: false
      properties:
        requests: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Request" } }

    Results:
      type: object
      required: [results]
      properties:
        results: { type: array, items: { $ref: "#/components/schemas/Result" } }

    MassCancel:
      type: object
      required: [client_order_id]
      additionalProperties: false
      properties:
        firm: { $ref: "#/components/schemas/Firm" }
        client_order_id: { $ref: "#/components/schemas/ClientOrderId" }
        instrument: { type: string, description: The default is every instrument. }
        side: { $ref: "#/components/schemas/Side", description: The default is both sides. }
        trading_day: { $ref: "#/components/schemas/TradingDay" }

    MassCancelResult:
      type: object
      required: [result, reason, cancelled_count, trading_day]
      properties:
        result: { $ref: "#/components/schemas/ResultStatus" }
        reason: { $ref: "#/components/schemas/Reason" }
        cancelled_count: { $ref: "#/components/schemas/Count" }
        trading_day: { $ref: "#/components/schemas/ResultDay" }

    Orders:
      type: object
      required: [orders, archived_through_day]
      properties:
        archived_through_day:
          type: [integer, "null"]
          description: The days through this one are archived, and were not searched.
        orders:
          type: array
          items:
            type: object
            required: [instrument, order_id, status, reason, filled_quantity, trading_day, side, price, remaining_quantity, cancel_cause, time]
            properties:
              instrument: { type: string }
              order_id: { $ref: "#/components/schemas/OrderId" }
              status: { type: string, enum: [live, filled, cancelled, rejected] }
              reason: { $ref: "#/components/schemas/Reason" }
              filled_quantity: { $ref: "#/components/schemas/Count" }
              side: { type: [string, "null"], enum: [buy, sell, null] }
              price: { type: [string, "null"], description: The latest limit. Null for a market order or a rejected request. }
              remaining_quantity: { $ref: "#/components/schemas/Count" }
              trading_day: { type: integer, minimum: 1 }
              cancel_cause: { type: [string, "null"], description: "Why the order was cancelled, such as requested, unfilled or price_band." }
              time: { $ref: "#/components/schemas/Time" }

    LiveOrders:
      type: object
      required: [orders, report_cursor]
      properties:
        report_cursor: { type: string, description: A cursor for a subscription of the Java client. }
        orders:
          type: array
          items:
            type: object
            required: [instrument, order_id, client_order_id, side, price, quantity, remaining_quantity]
            properties:
              instrument: { type: string }
              order_id: { $ref: "#/components/schemas/OrderId" }
              client_order_id: { $ref: "#/components/schemas/ClientOrderId" }
              side: { type: string, enum: [buy, sell] }
              price: { type: [string, "null"], description: Null for a market order in an auction. }
              quantity: { $ref: "#/components/schemas/Count" }
              remaining_quantity: { $ref: "#/components/schemas/Count" }
              time: { $ref: "#/components/schemas/Time" }

    Time:
      type: [string, "null"]
      format: date-time
      description: In UTC with microseconds, by the clock of the shard's leader. Null or absent in records of release 0.1.0.

    Fill:
      type: object
      description: A trade of the firm with itself appears once for each side.
      required: [epoch, instrument, sequence, client_order_id, side, price, quantity]
      properties:
        epoch: { $ref: "#/components/schemas/Count" }
        instrument: { type: string }
        sequence: { $ref: "#/components/schemas/Count", description: Counts the instrument's fills from 1. }
        client_order_id: { $ref: "#/components/schemas/ClientOrderId" }
        side: { $ref: "#/components/schemas/Side" }
        price: { $ref: "#/components/schemas/Decimal" }
        quantity: { $ref: "#/components/schemas/Count" }
        time: { $ref: "#/components/schemas/Time" }

    Fills:
      type: object
      required: [firm, fills, busts, splits, next_cursor, has_more]
      properties:
        firm: { $ref: "#/components/schemas/Firm" }
        fills: { type: array, items: { $ref: "#/components/schemas/Fill" } }
        busts:
          type: array
          description: Each reverses a fill. It repeats that fill's fields, except for its own `epoch` and `time`.
          items: { $ref: "#/components/schemas/Fill" }
        splits:
          type: array
          description: Each is a change of the firm's position by a split.
          items:
            type: object
            required: [epoch, instrument, change]
            properties:
              epoch: { $ref: "#/components/schemas/Count" }
              instrument: { type: string }
              change: { type: integer }
        next_cursor: { type: string }
        has_more: { type: boolean }

    Statement:
      type: object
      required: [firm, from_epoch, to_epoch, lines]
      properties:
        firm: { $ref: "#/components/schemas/Firm" }
        from_epoch: { $ref: "#/components/schemas/Count" }
        to_epoch: { $ref: "#/components/schemas/Count" }
        lines:
          type: array
          items:
            type: object
            required: [asset, opening, change, closing]
            properties:
              asset: { type: string, description: CASH or a symbol. }
              opening: { $ref: "#/components/schemas/Decimal" }
              change: { $ref: "#/components/schemas/Decimal" }
              closing: { $ref: "#/components/schemas/Decimal" }

    Epochs:
      type: object
      required: [history_id, next_epoch, settled_epoch, epochs]
      properties:
        history_id: { type: string }
        next_epoch: { $ref: "#/components/schemas/Count" }
        settled_epoch: { $ref: "#/components/schemas/Count" }
        epochs:
          type: array
          items:
            type: object
            required: [history_id, day, epoch, end_of_day, rows, row_count, hash]
            properties:
              history_id: { type: string }
              day: { type: integer, minimum: 1 }
              epoch: { $ref: "#/components/schemas/Count" }
              end_of_day: { type: boolean, description: Whether this is the last epoch of its day. }
              rows:
                type: array
                items:
                  type: object
                  required: [firm, asset, change]
                  properties:
                    firm: { $ref: "#/components/schemas/Firm" }
                    asset: { type: string, description: CASH or a symbol. }
                    change: { $ref: "#/components/schemas/Decimal" }
              row_count: { $ref: "#/components/schemas/Count" }
              hash:
                type: string
                description: The hexadecimal SHA-256 of these rows, each as epoch, firm, asset and change, separated by tabs and ended by a line feed.

    Changes:
      type: object
      required: [changes]
      properties:
        changes:
          type: array
          items:
            type: object
            required: [instrument, id, day, type, tick_size, new_shares, old_shares, state, epoch]
            properties:
              instrument: { type: string }
              id: { type: string }
              day: { type: integer, description: The first trading day with the change. }
              type: { enum: [tick, delist, split] }
              tick_size: { type: [string, "null"] }
              new_shares: { type: [integer, "null"] }
              old_shares: { type: [integer, "null"] }
              state: { enum: [scheduled, adjusting, applied, withdrawn, failed] }
              epoch: { type: [integer, "null"], description: "The epoch in which it was applied, whose nets have a split's shares." }

    Instruments:
      type: object
      required: [instruments, state_counts]
      properties:
        state_counts:
          type: object
          description: The number of instruments in each state that occurs, whatever the selection.
          additionalProperties: { type: integer }
        instruments:
          type: array
          items:
            type: object
            required: [symbol, tick_size, state, band_lower, band_upper, auction, reference_price, opening_price, closing_price, closing_price_source]
            properties:
              symbol: { type: string }
              tick_size: { $ref: "#/components/schemas/Decimal" }
              state: { type: string, enum: [trading, auction, halted, closed, delisted, unknown], description: Unknown if the shard does not answer. }
              band_lower: { type: [string, "null"], description: The lowest price that may trade. Null without a band. }
              band_upper: { type: [string, "null"] }
              auction:
                type: [object, "null"]
                description: The running auction, which a halt suspends.
                required: [type, indicative_price, indicative_volume, surplus, surplus_side]
                properties:
                  type: { type: string, enum: [opening, reopening, volatility, closing] }
                  indicative_price: { type: [string, "null"], description: Null if nothing would trade. }
                  indicative_volume: { type: string, description: A whole number. }
                  surplus: { type: string, description: The quantity at that price without a counterparty. }
                  surplus_side: { type: [string, "null"], description: buy or sell. }
              reference_price: { type: [string, "null"] }
              opening_price: { type: [string, "null"], description: Of the day's opening auction. }
              closing_price: { type: [string, "null"], description: The latest one. }
              closing_price_source: { type: [string, "null"], description: "auction, last_trade or previous_close." }

    Schedule:
      type: object
      required: [time_zone, phase, upcoming]
      properties:
        time_zone: { type: [string, "null"] }
        phase: { type: [string, "null"], description: An instrument can be in another one. }
        upcoming:
          type: array
          items:
            type: object
            required: [phase, time, local_time]
            properties:
              phase: { type: string, enum: [opening_auction, trading, closing_auction, closed] }
              time: { type: string, format: date-time }
              local_time: { type: string }

    CreditUsage:
      type: object
      required:
        [firm, gross_exposure, max_gross_exposure, net_exposure, max_net_exposure, long_exposure, short_exposure, used_percent]
      properties:
        firm: { $ref: "#/components/schemas/Firm" }
        gross_exposure: { type: [string, "null"], description: The day's purchases and sales plus open orders. }
        max_gross_exposure: { type: [string, "null"] }
        net_exposure: { type: [string, "null"], description: The higher of the long and the short exposure. }
        max_net_exposure: { type: [string, "null"] }
        long_exposure: { type: [string, "null"], description: Purchases less sales plus open buys. }
        short_exposure: { type: [string, "null"], description: Sales less purchases plus open sells. }
        used_percent: { type: [string, "null"], description: The higher of the two limits' shares. }

    CreditWarnings:
      type: object
      required: [firms, firm_count, stale_shards]
      properties:
        firms:
          type: array
          description: The 1,000 with the highest `used_percent`, from the highest.
          items: { $ref: "#/components/schemas/CreditUsage" }
        firm_count: { $ref: "#/components/schemas/Count" }
        stale_shards: { type: array, items: { type: integer }, description: Their parts may be outdated. }

    Credential:
      type: object
      required: [name, firms, read_only]
      properties:
        name: { type: string }
        firms: { type: string, examples: ["1-10,42"] }
        read_only: { type: boolean }

    Status:
      type: object
      required:
        [time_ms, settled_epoch, lag_epochs, settlement_stalled, blocking_shards, problems, nodes, shards, ledger_leader, latency_bounds_us, gateways]
      properties:
        time_ms: { $ref: "#/components/schemas/Count", description: Unix time of the gateway. }
        settled_epoch: { $ref: "#/components/schemas/Count" }
        lag_epochs:
          type: [integer, "null"]
          description: New orders are refused above 100. Null if no shard has a leader.
        settlement_stalled:
          type: boolean
          description: A shard or the ledger has no leader, or the lag exceeds 100.
        blocking_shards: { $ref: "#/components/schemas/Counts", description: The shards that settlement waits for. }
        problems: { type: array, items: { type: string } }
        nodes:
          type: array
          items:
            type: object
            required: [name, role, state, slow]
            properties:
              name: { type: string }
              role: { type: string, enum: [matching, ledger, gateway] }
              state: { type: string, enum: [up, recovering, down] }
              slow: { type: boolean, description: Whether it leads only if no other node can }
        shards:
          type: array
          items:
            type: object
            required: [shard, leader, replicas, term, open_epoch, fill_count]
            properties:
              shard: { type: integer }
              leader: { type: [string, "null"] }
              replicas: { type: array, items: { type: string } }
              term: { $ref: "#/components/schemas/Count" }
              open_epoch: { $ref: "#/components/schemas/Count", description: 0 if no replica answers. }
              fill_count: { $ref: "#/components/schemas/Count", description: Can be too low without a leader. }
        ledger_leader: { type: [string, "null"] }
        latency_bounds_us: { $ref: "#/components/schemas/Counts" }
        gateways:
          type: array
          description: The gateways that answered, with their counts since the start of the process.
          items:
            type: object
            required: [name, process_id, session_count, request_counts, refusal_counts, latency_counts]
            properties:
              name: { type: string }
              process_id: { $ref: "#/components/schemas/Count" }
              session_count: { $ref: "#/components/schemas/Count" }
              request_counts: { $ref: "#/components/schemas/Counts", description: Answered requests by shard. }
              refusal_counts:
                type: object
                description: Results that were not final, by reason.
                additionalProperties: { $ref: "#/components/schemas/Count" }
              latency_counts:
                $ref: "#/components/schemas/Counts"
                description: Requests in each bucket of latency_bounds_us, and then those above the last bound.
