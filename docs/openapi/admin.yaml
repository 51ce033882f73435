openapi: 3.0.3
info:
  title: chunkpay admin API
  version: '1'
  description: Every broker serves it for all shards. Amounts are in micro-credits, and an account is a login subject. A token needs one of the roles in
    x-roles. Every write is idempotent. The attempts of one call carry the same random Chunkpay-Call-Id header, which gives them one outcome.
servers:
- {url: 'https://{address}', variables: {address: {default: '127.0.0.1:7101'}}}
security:
- {bearer: []}
paths:
  /v1/tokens:
    post:
      operationId: exchangeToken
      summary: Exchange a token of the staff's identity provider, sent as the bearer token, for an admin token
      parameters:
      - {name: Chunkpay-Restore, in: header, schema: {type: string},
        description: 'The last restore that the caller knows, as GENERATION-ID or `none`. A broker with another one issues no token.'}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/StaffToken'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/status:
    get:
      operationId: getStatus
      summary: Describe every broker and shard
      x-roles: [support, freeze, billing, operator]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/audit:
    post:
      operationId: runAudit
      summary: Check conservation and compare the replicas
      x-roles: [billing, operator]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Audit'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/settings:
    get:
      operationId: getSettings
      summary: Read the replicated settings
      x-roles: [support, freeze, billing, operator]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Settings'}}}
        default: {$ref: '#/components/responses/Failure'}
    put:
      operationId: replaceSettings
      summary: Replace the settings, if revision is the current one
      description: A change of the prices, the windows or key_id succeeds only once every shard has committed it. Any other change needs only shard 0.
      x-roles: [operator]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Settings'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Settings'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/brokers/{id}:
    parameters:
    - {name: id, in: path, required: true, schema: {type: integer, format: int64}}
    put:
      operationId: setBroker
      summary: Add a broker, or change or drain one
      x-roles: [operator]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/BrokerChange'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Failure'}
    delete:
      operationId: removeBroker
      summary: Remove a drained broker
      x-roles: [operator]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/gateway-hosts/{address}:
    parameters:
    - {name: address, in: path, required: true, description: The host's admin address., schema: {type: string}}
    delete:
      operationId: removeGatewayHost
      summary: List a dead host of the gateway pool as stopped
      x-roles: [operator]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Empty'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/accounts/{account}:
    parameters:
    - {$ref: '#/components/parameters/Account'}
    - {$ref: '#/components/parameters/AccountFormat'}
    get:
      operationId: getAccount
      summary: Read one account
      x-roles: [support, freeze, billing]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Account'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/accounts/{account}/escrow:
    parameters:
    - {$ref: '#/components/parameters/Account'}
    - {$ref: '#/components/parameters/AccountFormat'}
    get:
      operationId: getEscrow
      summary: List an account's open chains
      x-roles: [support, freeze, billing]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Escrow'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/accounts/{account}/trace:
    parameters:
    - {$ref: '#/components/parameters/Account'}
    - {$ref: '#/components/parameters/AccountFormat'}
    get:
      operationId: traceAccount
      summary: List an account's recent incoming chains and refused redemptions
      x-roles: [support, freeze, billing]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Trace'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/events:
    get:
      operationId: streamEvents
      summary: Stream the events of all shards
      description: It needs events.address in chunkpay.toml, and a running backup. docs/events.md describes the lines.
      x-roles: [events, billing]
      parameters:
      - {name: after, in: query, required: true, schema: {type: string}, description: 'The cursor of a checkpoint, or `start`.'}
      - {name: follow, in: query, schema: {type: boolean, default: false}, description: Keep the stream open for later events.}
      responses:
        '200':
          description: One JSON object for each line, whose `kind` is that of an event, `checkpoint`, or in the last line of a failed stream `error`.
          content: {application/x-ndjson: {}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/balances:
    post:
      operationId: getBalances
      summary: Read many balances
      x-roles: [support, freeze, billing]
      parameters: [{$ref: '#/components/parameters/AccountFormat'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Subjects'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Balances'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/deposits:
    post:
      operationId: deposit
      summary: Add cash or promo, or top up allowances
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/OptionalCallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Deposits'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/bill-amounts:
    post:
      operationId: setBillAmounts
      summary: Set what accounts may spend on their bills
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/BillAmounts'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/chargebacks:
    post:
      operationId: chargeBack
      summary: Reverse disputable deposits
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Chargebacks'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/freezes:
    get:
      operationId: listFreezes
      summary: List the frozen accounts
      x-roles: [support, freeze, billing]
      parameters:
      - {name: after, in: query, schema: {type: string}, description: The `next` of the previous page.}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/FreezePage'}}}
        default: {$ref: '#/components/responses/Failure'}
    post:
      operationId: setFrozen
      summary: Freeze or unfreeze accounts
      x-roles: [freeze, billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Freezes'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/adjustments:
    post:
      operationId: adjust
      summary: Correct deposits, without taking earnings
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Adjustments'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/allowance-lowerings:
    post:
      operationId: lowerAllowances
      summary: Lower allowances to a level
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AllowanceLowerings'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/invoice-payments:
    post:
      operationId: payInvoices
      summary: Apply earned cash to invoices
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/InvoicePayments'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/quality-grants:
    post:
      operationId: grantQuality
      summary: Extend entitlements at no cost
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/OptionalCallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/QualityGrants'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/erasures:
    post:
      operationId: erase
      summary: Remove accounts' names, references and reasons
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Erasures'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Results'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/issuance:
    get:
      operationId: getIssuance
      summary: Read the limits, and what the current UTC day has issued
      x-roles: [billing, operator]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Issuance'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/batches:
    get:
      operationId: listBatches
      summary: List the latest 100 batches of deposits, newest first
      x-roles: [billing]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Batches'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/batches/{id}:
    parameters:
    - {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/BatchID'}}
    get:
      operationId: getBatch
      summary: Read what a batch has credited
      x-roles: [billing]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Batch'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/batches/{id}/reverse:
    parameters:
    - {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/BatchID'}}
    post:
      operationId: reverseBatch
      summary: Reverse a part of a batch, and call again with its next_cursor until it has none
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ReversalRequest'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Reversal'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/periods/{period}/close:
    parameters:
    - {name: period, in: path, required: true, schema: {type: integer, format: int64}}
    post:
      operationId: closePeriod
      summary: Close a billing period
      x-roles: [billing]
      parameters: [{$ref: '#/components/parameters/CallID'}]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/PeriodReport'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/periods/{period}:
    parameters:
    - {name: period, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: getPeriod
      summary: Report on a closed period
      x-roles: [billing]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/PeriodReport'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/periods/{period}/bill-credits:
    parameters:
    - {name: period, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: listBillCredits
      summary: Read a page of one shard's bill credits
      x-roles: [billing]
      parameters:
      - {name: shard, in: query, required: true, schema: {type: integer, format: int64}}
      - {name: offset, in: query, required: false, schema: {type: integer, format: int64}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/BillCreditPage'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/accounts/{account}/statement:
    parameters:
    - {$ref: '#/components/parameters/Account'}
    - {$ref: '#/components/parameters/AccountFormat'}
    get:
      operationId: getStatement
      summary: Explain an account's total by day, with each deposit, spend and adjustment
      x-roles: [support, freeze, billing]
      parameters:
      - {name: days, in: query, schema: {type: integer, minimum: 1, maximum: 65535, default: 90}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Statement'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/suspects:
    get:
      operationId: listSuspects
      summary: List the accounts that attract viewers and do not serve them
      x-roles: [support, freeze, billing, operator]
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/SuspectList'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/savings:
    get:
      operationId: getSavings
      summary: Report peer and origin bytes, credit paid out and money saved
      x-roles: [billing, operator]
      parameters:
      - {name: from, in: query, schema: {type: string, format: date, description: 'By default, 29 days before `to`.'}}
      - {name: to, in: query, schema: {type: string, format: date, description: 'By default, today in UTC.'}}
      - {name: by, in: query, schema: {type: string, enum: [day, title, 'day,title'], default: day}}
      - {name: compare, in: query, schema: {type: string, enum: [group, day, platform, network], default: group, description: The label by which `groups` is divided.}}
      - {name: cdn_price, in: query, schema: {type: number, default: 0.01, description: For one GB.}}
      - {name: credit_value, in: query, schema: {type: number, default: 0, description: What one credit costs in the same currency.}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Savings'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/shards/{shard}/history:
    parameters:
    - {name: shard, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: readHistoryFile
      summary: Read a history file, for an archive
      x-roles: [backup, billing, operator]
      parameters:
      - {name: name, in: query, schema: {type: string, description: 'Without it, the items that are in no file yet.'}}
      responses:
        '200':
          description: Success.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/shards/{shard}/entries:
    parameters:
    - {name: shard, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: readEntries
      summary: Read the feed of this broker's replica
      x-roles: [backup, billing, operator]
      parameters:
      - {name: after, in: query, required: true, schema: {type: string, description: A value of the response header Chunkpay-Position.}}
      responses:
        '200':
          description: Success.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/shards/{shard}/items:
    parameters:
    - {name: shard, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: readRecentItems
      summary: Read the items from a position to the end of its history file, from the leader
      x-roles: [backup, billing, operator]
      parameters:
      - {name: after, in: query, required: true, schema: {type: string, description: A value of the response header Chunkpay-Position.}}
      responses:
        '200':
          description: Success.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/shards/{shard}/snapshot:
    parameters:
    - {name: shard, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: readSnapshot
      summary: Read a snapshot of a shard that this broker leads
      x-roles: [backup, billing, operator]
      responses:
        '200':
          description: Success.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/shards/{shard}/names:
    parameters:
    - {name: shard, in: path, required: true, schema: {type: integer, format: int64}}
    get:
      operationId: readNames
      summary: Read the account names of a shard that this broker leads
      x-roles: [backup, billing, operator]
      responses:
        '200':
          description: Success.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Failure'}
components:
  parameters:
    Account:
      {name: account, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 510},
        description: 'The name of 1 to 255 bytes, percent-encoded, or what `format` selects.'}
    AccountFormat:
      {name: format, in: query, schema: {type: string, enum: [name, hex, id], default: name},
        description: '`hex` is the name in hexadecimal, which no client or proxy rewrites. `id` is an account ID.'}
    CallID:
      {name: Chunkpay-Call-Id, in: header, required: true, schema: {type: string, minLength: 1},
        description: 'A new random value, such as a UUID, for each call, and the same for each attempt of that call.'}
    OptionalCallID:
      {name: Chunkpay-Call-Id, in: header, schema: {type: string},
        description: 'As for other writes. Without it, equal requests share a refusal for at least a day.'}
  securitySchemes:
    bearer: {type: http, scheme: bearer, bearerFormat: JWT}
  responses:
    Failure:
      description: A refusal, or with status 504 an unknown outcome. After 429, 503 and 504, repeat the request unchanged.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Empty:
      type: object
      additionalProperties: false
    Deposits:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Deposit'}, maxItems: 10000}
    Deposit:
      type: object
      additionalProperties: false
      required: [account, amount, class, reference]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        amount: {type: integer, format: int64, description: 'For allowance, the level to top up to.'}
        class: {$ref: '#/components/schemas/Class'}
        reference: {type: string, minLength: 1, maxLength: 255, description: Unique in the cluster.}
        disputable: {type: boolean, description: Allows a chargeback.}
        expires_at: {type: string, format: date-time, description: The unused rest of a promo deposit is then taken back.}
        batch: {$ref: '#/components/schemas/BatchID'}
    BatchID:
      type: string
      pattern: '^[0-9a-fA-F]{16}$'
      description: Any value but zero that the caller draws for a group of deposits. A deposit belongs to the batch that first used its reference.
    Batches:
      type: object
      additionalProperties: false
      required: [batches]
      properties:
        batches: {type: array, items: {$ref: '#/components/schemas/Batch'}, maxItems: 100}
    Batch:
      type: object
      additionalProperties: false
      required: [id, started_at_ms, operator, row_count, credited, reversed_row_count, reversed]
      description: '`reversed` is the part of `credited` whose rows a reversal has processed, whatever it could take of them.'
      properties:
        id: {$ref: '#/components/schemas/BatchID'}
        started_at_ms: {type: integer, format: int64}
        reversed_at_ms: {type: integer, format: int64, description: Present once a reversal has started.}
        operator: {type: string, description: The actor of the first deposit.}
        row_count: {type: integer, format: int64}
        credited: {$ref: '#/components/schemas/ClassAmounts'}
        reversed_row_count: {type: integer, format: int64, description: The reversal is complete when this equals row_count.}
        reversed: {$ref: '#/components/schemas/ClassAmounts'}
    ReversalRequest:
      type: object
      additionalProperties: false
      properties:
        cursor: {type: string, description: 'Omitted in the first call, and then the last next_cursor.'}
    Reversal:
      type: object
      additionalProperties: false
      required: [row_count, amount, pending, shortfall, skipped]
      description: The current outcome of the rows in this part, whichever call has reversed them.
      properties:
        row_count: {type: integer, format: int64}
        amount: {type: integer, format: int64, description: Has been taken.}
        pending: {type: integer, format: int64, description: 'In escrow, and taken as far as it is refunded.'}
        shortfall: {type: integer, format: int64, description: Already spent or corrected. It is not taken.}
        skipped: {type: integer, format: int64, description: The credit of deposits that were charged back or had expired.}
        next_cursor: {type: string}
    Issuance:
      type: object
      additionalProperties: false
      required: [deposit_limit, daily_limit, day_start, issued, refused_count]
      properties:
        deposit_limit: {type: integer, format: int64, description: 0 is no limit.}
        daily_limit: {type: integer, format: int64, description: 0 is no limit.}
        day_start: {type: string, format: date-time}
        issued: {type: integer, format: int64, description: What deposits and positive adjustments have credited since day_start.}
        refused_count: {type: integer, format: int64, description: The items that a limit has refused since day_start.}
    BillAmounts:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/BillAmount'}, maxItems: 10000}
    BillAmount:
      type: object
      additionalProperties: false
      required: [account, amount]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        amount: {type: integer, format: int64}
        period: {type: integer, format: int64, description: 'Must be the open period, which is the default.'}
    Chargebacks:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Chargeback'}, maxItems: 10000}
    Chargeback:
      type: object
      additionalProperties: false
      required: [account, reference]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        reference: {type: string, minLength: 1, maxLength: 255}
        amount:
          type: integer
          format: int64
          minimum: 0
          description: Raises the total that the chargeback takes, and withdraws its shortfall. Above the deposit's amount, the item's code is invalid_argument.
    Freezes:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Freeze'}, maxItems: 10000}
    Freeze:
      type: object
      additionalProperties: false
      required: [account, frozen]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        frozen: {type: boolean}
        by_id: {type: boolean, description: '`account` is an account ID in hexadecimal.'}
        reason: {type: string, maxLength: 500, description: Free text for the staff. An erasure removes it.}
    FreezePage:
      type: object
      additionalProperties: false
      required: [freezes]
      properties:
        freezes: {type: array, items: {$ref: '#/components/schemas/FrozenAccount'}, maxItems: 500}
        next: {type: string, description: Absent on the last page.}
    FrozenAccount:
      type: object
      description: Only account_id is present for a freeze from before release 0.6, or from before the brokers' 100 days of history.
      additionalProperties: false
      required: [account_id]
      properties:
        account_id: {type: string, description: In hexadecimal.}
        frozen_at: {type: string, format: date-time}
        operator: {type: string}
        reason: {type: string}
    Trace:
      type: object
      additionalProperties: false
      required: [account_id, chains, refusals, chains_complete_since, refusals_complete_since, missing_brokers]
      properties:
        account_id: {type: string, description: In hexadecimal.}
        chains: {type: array, items: {$ref: '#/components/schemas/IncomingChain'}, description: The newest is first.}
        refusals: {type: array, items: {$ref: '#/components/schemas/RefusedRedemption'}, description: The newest is first.}
        chains_complete_since: {type: string, format: date-time}
        refusals_complete_since: {type: string, format: date-time}
        missing_brokers: {type: array, items: {type: integer}, description: 'Brokers that did not answer, whose records both lists lack.'}
    IncomingChain:
      type: object
      additionalProperties: false
      required: [chain, payer_id, state, length, credited_count, earned]
      properties:
        chain: {$ref: '#/components/schemas/ChainID'}
        payer_id: {type: string}
        state: {type: string, enum: [unredeemed, redeemed, closed, unknown]}
        opened_at: {type: string, format: date-time, description: Absent if the open is forgotten.}
        redeemed_at: {type: string, format: date-time, description: The time of the last accepted redemption.}
        length: {type: integer, description: The number of funded tokens.}
        credited_count: {type: integer}
        earned: {type: integer, format: int64}
    RefusedRedemption:
      type: object
      additionalProperties: false
      required: [time, chain, payer_id, index, code]
      properties:
        time: {type: string, format: date-time}
        chain: {$ref: '#/components/schemas/ChainID'}
        payer_id: {type: string}
        index: {type: integer}
        code: {$ref: '#/components/schemas/Code'}
    StaffToken:
      type: object
      additionalProperties: false
      required: [token, actor, roles, expires_in]
      properties:
        token: {type: string}
        actor: {type: string}
        roles: {type: array, items: {type: string}}
        expires_in: {type: integer, maximum: 900, description: In seconds.}
    SuspectList:
      type: object
      additionalProperties: false
      required: [suspects, truncated, missing_brokers]
      properties:
        suspects: {type: array, items: {$ref: '#/components/schemas/Suspect'}, maxItems: 1000, description: By descending weight.}
        truncated: {type: boolean}
        missing_brokers: {type: array, items: {type: integer}, description: Brokers that did not answer.}
    Suspect:
      type: object
      additionalProperties: false
      required: [account_id, weight, served_count, unused_count, failed_count, connection_count]
      properties:
        account_id: {type: string, description: In hexadecimal.}
        weight: {type: number, description: The weight of the negative reports less that of the positive ones.}
        served_count: {type: integer}
        unused_count: {type: integer, description: 'Pairs that were declined, busy or unreachable.'}
        failed_count: {type: integer, description: Pairs with an unanswered request or an altered chunk.}
        connection_count: {type: integer}
    Adjustments:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Adjustment'}, maxItems: 10000}
    Adjustment:
      type: object
      additionalProperties: false
      required: [account, amount, class, reference, reason]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        amount: {type: integer, format: int64, description: Positive or negative.}
        class: {$ref: '#/components/schemas/Class'}
        reference: {type: string, minLength: 1, maxLength: 255, description: Unique in the cluster.}
        reason: {type: string, maxLength: 500, description: Shown in statements.}
    AllowanceLowerings:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/AllowanceLowering'}, maxItems: 10000}
    AllowanceLowering:
      type: object
      additionalProperties: false
      required: [account, level, reference]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        level: {type: integer, format: int64, description: 'The most that the account keeps, escrow included.'}
        reference: {type: string, minLength: 1, maxLength: 255, description: Unique in the cluster.}
        reason: {type: string, maxLength: 500, description: Shown in statements.}
    InvoicePayments:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/InvoicePayment'}, maxItems: 10000}
    InvoicePayment:
      type: object
      additionalProperties: false
      required: [account, amount, reference]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        amount: {type: integer, format: int64, description: The result has the part that earnings covered.}
        reference: {type: string, minLength: 1, maxLength: 255, description: Unique in the cluster.}
    QualityGrants:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/QualityGrant'}, maxItems: 10000}
    QualityGrant:
      type: object
      additionalProperties: false
      required: [account, seconds, reference]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        seconds: {type: integer, format: int64}
        reference: {type: string, minLength: 1, maxLength: 255, description: Unique in the cluster.}
        reason: {type: string, maxLength: 500, description: Shown in statements.}
    Erasures:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {$ref: '#/components/schemas/Erasure'}, maxItems: 10000}
    Erasure:
      type: object
      additionalProperties: false
      required: [account]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
    Results:
      type: object
      description: One result for each item, in order.
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/Result'}}
    Result:
      type: object
      additionalProperties: false
      required: [code]
      properties:
        code: {$ref: '#/components/schemas/Code'}
        amount: {type: integer, format: int64, description: What was credited or taken. An adjustment's has the sign of the change.}
        pending: {type: integer, format: int64, description: 'In escrow. A correction takes what is refunded of it; docs/finance.md has the rule for a chargeback.'}
        shortfall: {type: integer, format: int64, description: 'Already spent or, for a chargeback, in doubt. It is not taken.'}
        duplicate: {type: boolean, description: 'An earlier item or request had the effect, unless that request was an attempt with the same Chunkpay-Call-Id header.'}
    Subjects:
      type: object
      additionalProperties: false
      required: [items]
      properties:
        items: {type: array, items: {type: string, minLength: 1, maxLength: 255}, maxItems: 10000}
    Balances:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/Balance'}}
    Account:
      type: object
      additionalProperties: false
      required: [account, id, shard, exists, cash, allowance, promo, escrow, debt, earned, frozen, bill_amount, bill_spent, quality_expires_at]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        id: {type: string, pattern: '^[0-9a-f]{32}$'}
        shard: {type: integer, format: int64}
        exists: {type: boolean}
        cash: {type: integer, format: int64}
        allowance: {type: integer, format: int64}
        promo: {type: integer, format: int64}
        escrow: {type: integer, format: int64, description: Full value of the unsettled chains.}
        debt: {type: integer, format: int64}
        earned: {type: integer, format: int64, description: 'Sum of all redemptions, net of fees.'}
        frozen: {type: boolean}
        bill_amount: {type: integer, format: int64}
        bill_spent: {type: integer, format: int64}
        quality_expires_at: {type: integer, format: int64, description: 'Unix seconds, or 0.'}
    Escrow:
      type: object
      additionalProperties: false
      required: [id, balance, chains]
      properties:
        id: {type: string, pattern: '^[0-9a-f]{32}$'}
        balance: {$ref: '#/components/schemas/Balance'}
        chains: {type: array, items: {$ref: '#/components/schemas/OpenChain'}}
    OpenChain:
      type: object
      additionalProperties: false
      required: [chain, class, amount, release_in_ns]
      properties:
        chain: {$ref: '#/components/schemas/ChainID'}
        class: {$ref: '#/components/schemas/Class'}
        amount: {type: integer, format: int64}
        release_in_ns: {type: integer, format: int64, description: Estimated time until the seal.}
    Status:
      type: object
      additionalProperties: false
      required: [serving, brokers, shards]
      properties:
        serving: {type: boolean}
        brokers: {type: array, items: {$ref: '#/components/schemas/BrokerStatus'}}
        shards: {type: array, items: {$ref: '#/components/schemas/ShardStatus'}}
        leader_zones: {type: array, items: {type: string}}
        gateways:
          type: array
          description: The gateway hosts that a broker has heard within the last hour.
          items:
            type: object
            additionalProperties: false
            required: [id, name, admin_address, silent_ms]
            properties:
              id: {type: integer, format: int64, description: 0 in the pool.}
              name: {type: string}
              admin_address: {type: string}
              address: {type: string}
              zone: {type: string}
              started_at_ms: {type: integer, format: int64}
              stopped: {type: boolean}
              silent_ms: {type: integer, format: int64}
    BrokerStatus:
      type: object
      additionalProperties: false
      required: [id, address, reachable, leader_count, replica_count, key_ids]
      properties:
        id: {type: integer, format: int64}
        address: {type: string}
        zone: {type: string}
        spare: {type: boolean}
        draining: {type: boolean}
        reachable: {type: boolean}
        error: {type: string}
        leader_count: {type: integer, format: int64}
        replica_count: {type: integer, format: int64}
        clock_unconfirmed: {type: boolean, description: "The broker has no agreed time, and so refuses deposits and purchases."}
        erasure_pending: {type: boolean, description: The broker has not confirmed that its files reflect every erasure.}
        key_ids: {type: array, items: {type: integer, format: int64}}
    ShardStatus:
      type: object
      additionalProperties: false
      required: [shard, serving, leader, replicas, generation, period, account_count, open_chain_count, outbox_length]
      properties:
        shard: {type: integer, format: int64}
        serving: {type: boolean, description: 'The shard has a leader, and that leader completes writes.'}
        leader: {type: integer, format: int64, description: 'A broker ID, or 0.'}
        wait_reason: {type: string}
        replicas: {type: array, items: {$ref: '#/components/schemas/ReplicaStatus'}}
        at_minimum_quorum: {type: boolean, description: One more reboot or failure would stop the shard.}
        critical_zone: {type: string, description: A zone whose loss would stop the shard.}
        generation: {type: integer, format: int64}
        ledger_version: {type: integer, format: int64, description: 5 once every broker runs release 0.6.}
        period: {type: integer, format: int64}
        account_count: {type: integer, format: int64}
        open_chain_count: {type: integer, format: int64}
        outbox_length: {type: integer, format: int64}
        lost_files:
          type: object
          description: Files of which no broker has an intact copy.
          additionalProperties: false
          properties:
            history_count: {type: integer, format: int64}
            reference_count: {type: integer, format: int64}
    ReplicaStatus:
      type: object
      additionalProperties: false
      required: [broker, role, term, last_index, applied_index]
      properties:
        broker: {type: integer, format: int64}
        role: {type: string, enum: [leader, follower, candidate, learner, recovering, damaged, absent, unreachable]}
        wait_reason: {type: string}
        term: {type: integer, format: int64}
        last_index: {type: integer, format: int64}
        applied_index: {type: integer, format: int64}
    Audit:
      type: object
      additionalProperties: false
      required: [balanced, violations, account_count, open_chain_count, totals, available, escrow, debt, restore_write_off, losses, compared_replica_count]
      properties:
        balanced: {type: boolean}
        violations: {type: array, items: {type: string}}
        account_count: {type: integer, format: int64}
        open_chain_count: {type: integer, format: int64}
        totals: {$ref: '#/components/schemas/Totals'}
        available: {$ref: '#/components/schemas/ClassAmounts'}
        escrow: {$ref: '#/components/schemas/ClassAmounts'}
        debt: {type: integer, format: int64}
        restore_write_off:
          type: integer
          format: int64
          description: The sum of `totals.restore_write_off`. It is positive if restores have left payees more credit than payers were charged.
        unaligned_shards:
          type: array
          items: {type: integer, format: int64}
          description: Shards that lost entries under release 0.5 or earlier. They are not compared with other shards until the next restore.
        unbooked_difference:
          type: integer
          format: int64
          description: The difference of those shards from the others, as far as open chains cannot explain it, with the sign of `restore_write_off`.
        losses:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [shard, generation]
            properties:
              shard: {type: integer, format: int64}
              generation: {type: integer, format: int64}
              lost_after: {type: string, format: date-time}
              resumed_at: {type: string, format: date-time, description: Absent until the restored shard has an entry whose time the brokers agree on.}
        compared_replica_count: {type: integer, format: int64}
    Totals:
      type: object
      additionalProperties: false
      required: [deposited, charged_back, debt_incurred, debt_repaid, redeemed, earned, fees, settled, spent_quality, spent_bill]
      properties:
        deposited: {$ref: '#/components/schemas/ClassAmounts'}
        charged_back: {$ref: '#/components/schemas/ClassAmounts'}
        debt_incurred: {type: integer, format: int64}
        debt_repaid: {$ref: '#/components/schemas/ClassAmounts'}
        redeemed: {$ref: '#/components/schemas/ClassAmounts'}
        earned: {$ref: '#/components/schemas/ClassAmounts'}
        fees: {type: integer, format: int64}
        settled: {$ref: '#/components/schemas/ClassAmounts'}
        spent_quality: {type: integer, format: int64}
        spent_bill: {type: integer, format: int64}
        adjusted_up: {$ref: '#/components/schemas/ClassAmounts'}
        adjusted_down: {$ref: '#/components/schemas/ClassAmounts'}
        promo_expired: {type: integer, format: int64}
        allowance_lowered: {type: integer, format: int64}
        invoices_paid: {type: integer, format: int64}
        shortfall: {type: integer, format: int64}
        granted_quality_s: {type: integer, format: int64}
        restore_write_off: {$ref: '#/components/schemas/ClassAmounts'}
    ClassAmounts:
      type: object
      additionalProperties: false
      required: [allowance, promo, cash]
      properties:
        allowance: {type: integer, format: int64}
        promo: {type: integer, format: int64}
        cash: {type: integer, format: int64}
    Settings:
      type: object
      additionalProperties: false
      required: [revision, price, fee, quality_price, key_id, public_keys, rollout_percent, gateways, brokers]
      properties:
        revision: {type: integer, format: int64}
        price: {type: integer, format: int64}
        fee: {type: integer, format: int64}
        quality_price: {type: integer, format: int64, description: Per hour.}
        key_id: {type: integer, format: int64}
        public_keys: {type: array, items: {$ref: '#/components/schemas/PublicKey'}, maxItems: 16}
        rollout_percent: {type: integer, format: int64}
        rollout_limit: {type: integer, format: int64, description: Present while a signed order holds the rollout below rollout_percent. A change ignores it.}
        rollout_set_at_ms: {type: integer, format: int64, description: 'Signed rollout orders up to this Unix time are lifted. It never falls, is at most 100 years ahead, and a change of rollout_percent raises it.'}
        pending: {type: boolean, description: 'Present while a shard may still use earlier prices, windows, limits or an earlier signing key. A change ignores it.'}
        gateways: {type: array, items: {type: string}}
        brokers: {type: array, items: {$ref: '#/components/schemas/BrokerAddress'}}
        leader_zones:
          type: array
          items: {type: string}
          maxItems: 8
          description: The zones whose brokers lead shards and track titles, best first. If omitted, it stays unchanged. An empty list removes it.
        deposit_limit: {type: integer, format: int64, minimum: 0, description: 'The most that one deposit or adjustment may request, or 0 for no limit. If omitted, it stays unchanged. Absent until every broker is upgraded.'}
        daily_limit: {type: integer, format: int64, minimum: 0, description: The same for what all of them may credit in one UTC day.}
        spend_window_s: {type: integer, format: int64, description: 'At least 300. If omitted, it stays unchanged, like the next two.'}
        redemption_window_s: {type: integer, format: int64, description: At least 3600.}
        epoch_length_s: {type: integer, format: int64}
        force: {type: boolean, writeOnly: true, description: Allows the removal of a key from public_keys before its chains are sealed.}
    BrokerAddress:
      type: object
      additionalProperties: false
      required: [id, address]
      properties:
        id: {type: integer, format: int64}
        address: {type: string}
    BrokerChange:
      type: object
      additionalProperties: false
      properties:
        address: {type: string, description: Required for a new broker.}
        removed_ids:
          type: array
          items: {type: integer, minimum: 0, maximum: 65535}
          description: >-
            The brokers that were removed before the upgrade to 0.5, which may be none. If an earlier release has changed the settings,
            the first addition of a broker needs it. Later ones ignore it.
        zone: {type: string}
        spare: {type: boolean}
        draining: {type: boolean}
    Savings:
      type: object
      additionalProperties: false
      required: [from, to, by, compare, cdn_price, credit_value, rows, total, groups, gaps]
      properties:
        from: {type: string, format: date}
        to: {type: string, format: date}
        by: {type: string}
        compare: {type: string}
        cdn_price: {type: number}
        credit_value: {type: number}
        rows: {type: array, items: {$ref: '#/components/schemas/SavingsRow'}}
        total: {$ref: '#/components/schemas/SavingsRow'}
        groups: {type: array, items: {$ref: '#/components/schemas/SavingsGroup'}}
        gaps: {type: array, items: {type: object}, description: As in a statement.}
    SavingsGroup:
      type: object
      description: The sums of the unverified playback reports of one rollout group.
      additionalProperties: false
      required: [group, play_ms, rebuffer_ms, startup_ms, startup_count, measured_ms, played_bytes, low_buffer_ms, stall_count,
        origin_bytes, peer_bytes, local_bytes, turn_bytes, direct_pair_count, turn_pair_count, failed_pair_count]
      properties:
        label: {type: string, description: 'The date, platform or network that `compare` selects.'}
        group: {type: string, enum: [peers, control]}
        play_ms: {type: integer, format: int64}
        rebuffer_ms: {type: integer, format: int64}
        startup_ms: {type: integer, format: int64}
        startup_count: {type: integer, format: int64}
        measured_ms: {type: integer, format: int64, description: 'The part of `play_ms` that the next three fields cover.'}
        played_bytes: {type: integer, format: int64}
        low_buffer_ms: {type: integer, format: int64}
        stall_count: {type: integer, format: int64}
        origin_bytes: {type: integer, format: int64}
        peer_bytes: {type: integer, format: int64}
        local_bytes: {type: integer, format: int64}
        turn_bytes: {type: integer, format: int64}
        direct_pair_count: {type: integer, format: int64}
        turn_pair_count: {type: integer, format: int64}
        failed_pair_count: {type: integer, format: int64}
    SavingsRow:
      type: object
      additionalProperties: false
      required: [peer_bytes, origin_bytes, reported_peer_bytes, turn_bytes, paid_chunks, credit_paid, saved, net_saved]
      properties:
        date: {type: string, format: date}
        title: {type: string}
        peer_bytes: {type: integer, format: int64}
        origin_bytes: {type: integer, format: int64}
        reported_peer_bytes: {type: integer, format: int64}
        turn_bytes: {type: integer, format: int64, description: 'The part of `peer_bytes` that was relayed, and saves nothing.'}
        paid_chunks: {type: integer, format: int64}
        credit_paid: {type: integer, format: int64}
        saved: {type: number}
        net_saved: {type: number}
    Statement:
      type: object
      additionalProperties: false
      required: [opening_total, days, closing_total, movements, gaps]
      properties:
        opening_total: {type: integer, format: int64}
        closing_total: {type: integer, format: int64, description: 'All classes plus escrow, less debt.'}
        omitted_movement_count: {type: integer, format: int64, description: 'The earlier movements beyond 10,000.'}
        days:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [date, deposited, paid, refunded, earned, fees, spent_quality, spent_bill, charged_back, adjusted, unitemized, closing_total]
            properties:
              date: {type: string, format: date}
              deposited: {type: integer, format: int64}
              paid: {type: integer, format: int64}
              refunded: {type: integer, format: int64}
              earned: {type: integer, format: int64}
              fees: {type: integer, format: int64}
              spent_quality: {type: integer, format: int64}
              spent_bill: {type: integer, format: int64}
              charged_back: {type: integer, format: int64}
              adjusted: {type: integer, format: int64}
              unitemized: {type: integer, format: int64}
              closing_total: {type: integer, format: int64}
        movements:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [time, kind, change]
            properties:
              time: {type: string, format: date-time}
              kind: {type: string}
              class: {type: string, enum: [allowance, promo, cash]}
              change: {type: integer, format: int64}
              seconds: {type: integer, format: int64, description: The quality that a grant added.}
              shortfall: {type: integer, format: int64, description: What a correction could not take. A negative amount withdraws the shortfall of a chargeback.}
              reference: {type: string}
              reference_digest: {type: string}
              reason: {type: string}
              operator: {type: string}
        gaps:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [cause, until]
            properties:
              cause: {type: string, enum: [not_kept, unreadable, lost_writes]}
              after: {type: string, format: date-time}
              until: {type: string, format: date-time}
    PeriodReport:
      type: object
      additionalProperties: false
      required: [period, closed_at, opening_liability, movements, closing_liability]
      properties:
        period: {type: integer, format: int64}
        closed_at: {type: string, format: date-time}
        opening_liability: {$ref: '#/components/schemas/ClassAmounts'}
        movements: {$ref: '#/components/schemas/Totals'}
        closing_liability: {$ref: '#/components/schemas/ClassAmounts'}
    BillCreditPage:
      type: object
      additionalProperties: false
      required: [credits, next_offset]
      properties:
        credits: {type: array, items: {$ref: '#/components/schemas/BillCredit'}}
        next_offset: {type: integer, format: int64, description: 0 on the last page.}
    BillCredit:
      type: object
      additionalProperties: false
      required: [account, amount]
      properties:
        account: {type: string, minLength: 1, maxLength: 255}
        amount: {type: integer, format: int64}
    Code:
      type: string
      description: Every code but ok and unknown is a refusal, which had no effect.
      enum: [ok, unknown, unavailable, overloaded, rate_limited, unknown_key, not_leader, gateway_full, login_expired, malformed, too_large, unsupported_version,
        unauthenticated, forbidden, not_found, invalid_argument, conflict, unknown_session, stale_sequence, insufficient_funds, escrow_limit, overflow,
        bad_tag, bad_token, already_final, expired, chain_lost, bill_limit, frozen, in_debt, dispute_limit, peer_gone, not_entitled, disabled,
        price_changed, already_purchased, issuance_limit, reversed]
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {$ref: '#/components/schemas/Code'}
        retry_after_ms: {type: integer, format: int64}
        message: {type: string}
    Class:
      type: string
      enum: [allowance, promo, cash]
    Balance:
      type: object
      additionalProperties: false
      required: [cash, allowance, promo, escrow, debt, earned]
      properties:
        cash: {type: integer, format: int64}
        allowance: {type: integer, format: int64}
        promo: {type: integer, format: int64}
        escrow: {type: integer, format: int64, description: Full value of the unsettled chains.}
        debt: {type: integer, format: int64}
        earned: {type: integer, format: int64, description: 'Sum of all redemptions, net of fees.'}
    ChainID:
      type: object
      additionalProperties: false
      required: [payer_shard, generation, payee_shard, sequence]
      properties:
        payer_shard: {type: integer, format: int64}
        generation: {type: integer, format: int64}
        payee_shard: {type: integer, format: int64}
        sequence: {type: integer, format: int64}
    PublicKey:
      type: object
      additionalProperties: false
      required: [id, key]
      properties:
        id: {type: integer, format: int64}
        key: {type: string, format: byte, description: Ed25519.}
