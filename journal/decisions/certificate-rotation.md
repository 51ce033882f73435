# Invalidating a certificate

## Problem

A leaked node key stayed valid for 825 days, and the authority could not be replaced.

## Options

| Option | Drawback |
| --- | --- |
| A revocation list, as a file or in the settings | A second mechanism beside the rotation, which is needed anyway. In the settings, a node needs TLS to learn it |
| Short-lived certificates | Needs the authority's key online, and turns its outage into the cluster's |
| Cross-signing, so that the order of steps does not matter | Existing authorities have a path length of 0 |
| **Trust both authorities, reissue, then retire the old one** | Three rounds of copying |

Nodes reload their files at most once a second, when a connection needs them, so the steps need no restart. A failed load keeps the
previous files, because a key and its certificate are never copied at the same instant.

The danger is taking a step early, which partitions the cluster. The command therefore asks each node first. A TLS server lists the
authorities that it trusts when it requests a client certificate, so the admin port makes that request, but only under its internal
server name, where no browser is prompted. That needed no new endpoint and no token, which gateways could not verify.

The key directory is the only state: the number of certificates in `ca.crt`, which of them matches `ca.key`, and who issued each leaf.
Step 2 begins with one rename, so an interrupted step is completed by running it again.
