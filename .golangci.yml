version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - exhaustive
    - misspell
    - unconvert
    - wastedassign
  settings:
    depguard:
      # The rules of base, config and rpc also keep admin and the ledger out of a gateway's indirect imports.
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/novellastream/chunkpay/internal/base
          deny:
            - pkg: github.com/novellastream/chunkpay/
              desc: base knows nothing of the product
        encodings:
          list-mode: lax
          files: ["**/internal/api/**", "**/internal/ledger/op/**", "**/payword/*.go", "**/protocol/*.go", "**/manifest/**", "**/client/*.go", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/viewer/loadhooks
            - github.com/novellastream/chunkpay/internal/viewer/timing
          deny: &other-internal-packages
            - pkg: github.com/novellastream/chunkpay/internal/
              desc: this layer may not import it; see docs/architecture.md
        config:
          list-mode: lax
          files: ["**/internal/config/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/config
          deny: *other-internal-packages
        ledger:
          list-mode: lax
          files: ["**/internal/ledger/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/ledger
          deny: *other-internal-packages
        rpc:
          list-mode: lax
          files: ["**/internal/rpc/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/config
            - github.com/novellastream/chunkpay/internal/rpc
            - github.com/novellastream/chunkpay/internal/ledger/op
          deny: *other-internal-packages
        replica:
          list-mode: lax
          files: ["**/internal/replica/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/replica
            - github.com/novellastream/chunkpay/internal/rpc/coalesce
            - github.com/novellastream/chunkpay/internal/rpc/pacing
          deny: *other-internal-packages
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/ledger
            - github.com/novellastream/chunkpay/internal/rpc
            - github.com/novellastream/chunkpay/internal/storage
          deny: *other-internal-packages
        admin:
          list-mode: lax
          files: ["**/internal/admin/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/api
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/config
            - github.com/novellastream/chunkpay/internal/rpc
            - github.com/novellastream/chunkpay/internal/admin
            - github.com/novellastream/chunkpay/internal/ledger
            - github.com/novellastream/chunkpay/internal/storage
          deny: *other-internal-packages
        broker:
          list-mode: lax
          files: ["**/internal/broker/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/config
            - github.com/novellastream/chunkpay/internal/rpc
            - github.com/novellastream/chunkpay/internal/admin
            - github.com/novellastream/chunkpay/internal/broker
            - github.com/novellastream/chunkpay/internal/ledger
            - github.com/novellastream/chunkpay/internal/replica
            - github.com/novellastream/chunkpay/internal/storage
          deny: *other-internal-packages
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/api
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/config
            - github.com/novellastream/chunkpay/internal/rpc
            - github.com/novellastream/chunkpay/internal/gateway
          deny: *other-internal-packages
        peer:
          list-mode: lax
          files: ["**/internal/viewer/**", "**/peer/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/viewer
          deny: *other-internal-packages
        viewer:
          files: ["**/internal/viewer/**", "!$test"]
          deny:
            - pkg: github.com/novellastream/chunkpay/peer
              desc: internal/viewer holds the libraries below peer
        applications:
          list-mode: lax
          files: ["**/internal/watch/**", "**/internal/media/**", "**/mobile/*.go", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/api
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/config
            - github.com/novellastream/chunkpay/internal/media
            - github.com/novellastream/chunkpay/internal/watch
          deny: *other-internal-packages
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          allow:
            - github.com/novellastream/chunkpay/internal/admin
            - github.com/novellastream/chunkpay/internal/base
            - github.com/novellastream/chunkpay/internal/broker
            - github.com/novellastream/chunkpay/internal/cluster
            - github.com/novellastream/chunkpay/internal/config
            - github.com/novellastream/chunkpay/internal/rpc
          deny: *other-internal-packages
        commands:
          files: ["**/cmd/chunkpay/init.go", "**/cmd/chunkpay/up.go"]
          deny:
            - pkg: github.com/novellastream/chunkpay/internal/load
              desc: a cluster runs without the load drivers
        pipeline:
          files: ["**/internal/broker/pipeline/**", "!$test"]
          deny:
            - pkg: github.com/novellastream/chunkpay/internal/broker/control
              desc: a payment must not depend on the control plane
        hub:
          files: ["**/internal/gateway/hub/**", "!$test"]
          deny:
            - pkg: net
              desc: the hub performs no I/O
        tracker:
          files: ["**/internal/broker/tracker/**", "!$test"]
          deny:
            - pkg: github.com/novellastream/chunkpay/internal/ledger
              desc: matching does not depend on the ledger
    exhaustive:
      default-signifies-exhaustive: true
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
