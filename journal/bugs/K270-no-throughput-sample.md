# K270: dash.js took no sample of the throughput from a small segment whose URL chunkpay had changed

A review by a model suspected it, and a test in Chromium reproduced it.

**How it showed.** With the query of `titleUrl` added to its URLs, dash.js had no sample after five segments of 8 kB. It stayed at the lowest rendition until one response happened to arrive in two parts.

**Cause.** dash.js needs two progress events, or an entry of Resource Timing under the URL that it has asked for. A signature or the entitlement in the query changes that URL.

**Fix.** If the URL has changed and the first event is also the last, the adapter reports an empty one before it. Such a sample includes the latency, so it is on the low side.

Segments from peers give dash.js no sample either. That stays: it keeps its last estimate of the CDN, which is the estimate that the other adapters report, and the first segments always come from there.

**Test.** `web/test/dash-throughput.test.js` counted 0 samples without the fix.
