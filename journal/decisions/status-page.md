# Judging a cluster

## Problem

The status page judged only the shards, so it was green with every gateway dead. It measured rates between two views, so the first view after an idle
hour showed the mean of that hour, and an outage looked busy. A reload every 5 s reset the scroll position, and showed a browser error once the process stopped.

## Decisions

- `internal/admin/health` produces one report, which the command prints and the page renders, so that they cannot disagree.
- The page observes every 2 s whether or not anyone looks, and a rate over more than 15 s is not shown. Rates are computed for each process, since the sum
  of a host's counters falls when one process restarts.
- The server renders the HTML and the plots, and a small script swaps them in. Rendering in the browser would have repeated the formatting. The age of the data
  travels with it, so a wrong clock on a phone cannot hide staleness.
- Scripts wait for a cluster with `until chunkpay status`, often before any gateway exists. Exit status 1 for every problem would have made them wait for ever. So a
  cluster in which no gateway has registered, or whose origin is down while no viewer is connected, has only a warning. `--wait` is the strict form.
- The brokers' list of gateway hosts is in memory. If all brokers restart while all gateways are down, the critical problem becomes that warning.
