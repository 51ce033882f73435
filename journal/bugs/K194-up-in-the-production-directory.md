# K194: `up` started a second copy of a production broker

A tester, which is a model, ran the drill's `chunkpay up` without `--dir`, while `CHUNKPAY_DIR` named production as the manual prescribes. A second copy of a broker started on an empty disk and connected to the live ones.
It ended within a second, and left a data directory that later bundles shipped. A broker that runs twice is outside the fault model.

`up` started every node of any configuration that it found. It now refuses, before it creates a file, a cluster with a broker that is not on loopback. Such a cluster never ran under `up`, since its gateways refuse a directory with the ledger keys.

`TestUpRefusesAClusterOfOtherHosts` shows it.
