# K206: a client that had moved did not leave its next hung gateway

Found by a tester (a model), with a page: a request timed out after 20 s, although the new link was 15 s old and another host was healthy.

**Cause.** A move suppresses speculative dials for 20 to 80 s, unless the old link was 10 s old. Only a timely reply on a link of that age lifted this, and an idle client gets none.

**Fix.** A timely reply on a younger link ends the suppression when the link reaches that age.

**Cost.** A client whose new links each answer in time and then hang can dial every 10 s. A late reply still suppresses dials.

**Test.** `TestIdleClientLeavesASecondHungGateway`, whose second request took 57 s without the fix. In the tester's script, the second request now takes 3.2 to 3.4 s.
