openapi: 3.0.3
info:
  title: chunkpay viewer API
  version: '1'
  description: Every gateway serves it. The token is the viewer's login token. Amounts are in micro-credits. The WebSocket at /v1/connect is described in
    protocol.md.
servers:
- {url: 'https://{address}', variables: {address: {default: '127.0.0.1:7200'}}}
security:
- {bearer: []}
paths:
  /v1/directory:
    get:
      operationId: getDirectory
      summary: List the gateways
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Directory'}}}
        default: {$ref: '#/components/responses/Failure'}
      security: []
  /v1/account:
    get:
      operationId: getAccount
      summary: Read the caller's account ID and the cluster's parameters
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Account'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/balance:
    get:
      operationId: getBalance
      summary: Read the caller's balance, linearizably
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Balance'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/statement:
    get:
      operationId: getStatement
      summary: Explain the caller's total by day, with each deposit, spend and adjustment
      parameters:
      - {name: days, in: query, schema: {type: integer, minimum: 1, maximum: 65535, default: 90}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Statement'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/session:
    post:
      operationId: startSession
      summary: Start a session, which spend needs, and open unless the client names its own
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/SessionStarted'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/open:
    post:
      operationId: open
      summary: Escrow chains and receive their commitments
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Open'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Opened'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/redeem:
    post:
      operationId: redeem
      summary: Redeem chains of one payee
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Redeem'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Redeemed'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/spend:
    post:
      operationId: spend
      summary: Spend cash on quality or on the bill
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Spend'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Spent'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/entitlement:
    get:
      operationId: getEntitlement
      summary: Read the caller's entitlement, its bill and the price of quality, linearizably
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/EntitlementState'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/purchase:
    post:
      operationId: purchase
      summary: Spend cash, if the price and the account are as getEntitlement returned them
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Purchase'}}}
      responses:
        '200':
          description: Success.
          content: {application/json: {schema: {$ref: '#/components/schemas/Spent'}}}
        default: {$ref: '#/components/responses/Failure'}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, bearerFormat: JWT}
  responses:
    Failure:
      description: A refusal, or with status 504 an unknown outcome. After 429, 503 and 504, repeat the request unchanged.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  schemas:
    Directory:
      type: object
      additionalProperties: false
      required: [version, gateways]
      properties:
        version: {type: integer, format: int64}
        gateways: {type: array, items: {type: string}}
    Account:
      type: object
      additionalProperties: false
      required: [account, peers_enabled, parameters]
      properties:
        account: {type: string, pattern: '^[0-9a-f]{32}$'}
        peers_enabled: {type: boolean}
        parameters: {$ref: '#/components/schemas/Parameters'}
    Parameters:
      type: object
      additionalProperties: false
      required: [shard_count, price, fee, spend_window_s, public_keys]
      properties:
        shard_count: {type: integer, format: int64}
        price: {type: integer, format: int64}
        fee: {type: integer, format: int64}
        spend_window_s: {type: integer, format: int64}
        public_keys: {type: array, items: {$ref: '#/components/schemas/PublicKey'}, maxItems: 16}
    Session:
      type: object
      additionalProperties: false
      required: [shard, generation, number]
      properties:
        shard: {type: integer, format: int64}
        generation: {type: integer, format: int64}
        number: {type: integer, format: int64}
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
              shortfall: {type: integer, format: int64, description: What a correction could not take.}
              reference: {type: string}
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
    SessionStarted:
      type: object
      additionalProperties: false
      required: [session, balance]
      properties:
        session: {$ref: '#/components/schemas/Session'}
        balance: {$ref: '#/components/schemas/Balance'}
    Open:
      type: object
      additionalProperties: false
      required: [session, sequence, chains]
      properties:
        session: {$ref: '#/components/schemas/Session'}
        sequence: {type: integer, format: int64, description: 'Higher than the last of the session, or equal for a retry.'}
        use_cash: {type: boolean}
        urgent: {type: boolean}
        chains: {type: array, items: {$ref: '#/components/schemas/ChainRequest'}, maxItems: 8}
    ChainRequest:
      type: object
      additionalProperties: false
      required: [payee, root, length]
      properties:
        payee: {$ref: '#/components/schemas/Handle'}
        root: {type: string, pattern: '^[0-9a-f]{64}$'}
        length: {type: integer, format: int64, description: 1 to 4096.}
    Handle:
      type: object
      additionalProperties: false
      required: [account, nonce]
      properties:
        account: {type: string, pattern: '^[0-9a-f]{32}$'}
        nonce: {type: string, pattern: '^[0-9a-f]{16}$'}
    Opened:
      type: object
      additionalProperties: false
      required: [results, balance]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/OpenResult'}}
        balance: {$ref: '#/components/schemas/Balance'}
    OpenResult:
      type: object
      additionalProperties: false
      required: [code]
      properties:
        code: {$ref: '#/components/schemas/Code'}
        commitment: {$ref: '#/components/schemas/Commitment'}
    Commitment:
      type: object
      additionalProperties: false
      required: [terms, anchor, leaf_index, proof, signature]
      properties:
        terms: {$ref: '#/components/schemas/Terms'}
        anchor: {$ref: '#/components/schemas/Anchor'}
        leaf_index: {type: integer, format: int64}
        proof: {type: array, items: {type: string, pattern: '^[0-9a-f]{64}$'}, maxItems: 7}
        signature: {type: string, pattern: '^[0-9a-f]{128}$'}
    Terms:
      type: object
      additionalProperties: false
      required: [chain, salt, length, price, fee, class, payer, payee, key_id]
      properties:
        chain: {$ref: '#/components/schemas/ChainID'}
        salt: {type: string, pattern: '^[0-9a-f]{32}$'}
        length: {type: integer, format: int64, description: May be less than was requested.}
        price: {type: integer, format: int64}
        fee: {type: integer, format: int64}
        class: {$ref: '#/components/schemas/Class'}
        payer: {type: string, pattern: '^[0-9a-f]{32}$'}
        payee: {$ref: '#/components/schemas/Handle'}
        key_id: {type: integer, format: int64}
    Anchor:
      type: object
      additionalProperties: false
      required: [index, token, tag]
      properties:
        index: {type: integer, format: int64}
        token: {type: string, pattern: '^[0-9a-f]{64}$'}
        tag: {type: string, pattern: '^[0-9a-f]{32}$'}
    Redeem:
      type: object
      additionalProperties: false
      required: [redemptions]
      properties:
        redemptions: {type: array, items: {$ref: '#/components/schemas/Redemption'}, maxItems: 64}
    Redemption:
      type: object
      additionalProperties: false
      required: [terms, anchor, index, token]
      properties:
        terms: {$ref: '#/components/schemas/Terms'}
        anchor: {$ref: '#/components/schemas/Anchor'}
        index: {type: integer, format: int64}
        token: {type: string, pattern: '^[0-9a-f]{64}$'}
        final: {type: boolean, description: 'The payee may set it, and the payer only on a chain that the payee has given up.'}
    Redeemed:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, items: {$ref: '#/components/schemas/RedeemResult'}}
        balance: {$ref: '#/components/schemas/Balance'}
    RedeemResult:
      type: object
      additionalProperties: false
      required: [code, credited_count]
      properties:
        code: {$ref: '#/components/schemas/Code'}
        credited_count: {type: integer, format: int64, description: 'The tokens that the last attempt credited. It is 0 in a repeat, also in one that the gateway makes.'}
        credited_index:
          type: integer
          format: int64
          description: All credited tokens of the chain. It is present with ok, and with already_final for 5 minutes after the chain was closed.
        receipt_tag: {type: string, pattern: '^[0-9a-f]{32}$', description: 'With index and token, the next anchor.'}
    Spend:
      type: object
      additionalProperties: false
      required: [session, sequence, purpose, amount]
      properties:
        session: {$ref: '#/components/schemas/Session'}
        sequence: {type: integer, format: int64}
        purpose: {type: string, enum: [quality, bill]}
        amount: {type: integer, format: int64}
    EntitlementState:
      type: object
      additionalProperties: false
      required: [expires_at, quality_price, bill_amount, bill_spent, balance]
      properties:
        entitlement: {type: string, description: Present until expires_at.}
        expires_at: {type: integer, format: int64, description: 'Unix seconds, or 0.'}
        quality_price: {type: integer, format: int64, description: Per hour.}
        bill_amount: {type: integer, format: int64}
        bill_spent: {type: integer, format: int64}
        bill_period: {type: integer, format: int64, description: The open period.}
        frozen: {type: boolean, description: Present while the account is frozen.}
        balance: {$ref: '#/components/schemas/Balance'}
    Purchase:
      type: object
      additionalProperties: false
      required: [session, sequence, purpose, amount]
      properties:
        session: {$ref: '#/components/schemas/Session'}
        sequence: {type: integer, format: int64}
        purpose: {type: string, enum: [quality, bill]}
        amount: {type: integer, format: int64}
        quality_price: {type: integer, format: int64, description: 'For quality, another price answers price_changed.'}
        expires_at: {type: integer, format: int64, description: 'For quality, another expiry answers already_purchased.'}
        bill_spent: {type: integer, format: int64, description: 'For the bill, another sum answers already_purchased.'}
        bill_period: {type: integer, format: int64, description: 'Required for the bill. Another period than the open one answers already_purchased.'}
    Spent:
      type: object
      additionalProperties: false
      required: [balance]
      properties:
        entitlement: {type: string}
        balance: {$ref: '#/components/schemas/Balance'}
    Code:
      type: string
      description: Every code but ok and unknown is a refusal, which had no effect.
      enum: [ok, unknown, unavailable, overloaded, rate_limited, unknown_key, not_leader, gateway_full, login_expired, malformed, too_large, unsupported_version,
        unauthenticated, forbidden, not_found, invalid_argument, conflict, unknown_session, stale_sequence, insufficient_funds, escrow_limit, overflow,
        bad_tag, bad_token, already_final, expired, chain_lost, bill_limit, frozen, in_debt, dispute_limit, peer_gone, not_entitled, disabled,
        price_changed, already_purchased]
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
