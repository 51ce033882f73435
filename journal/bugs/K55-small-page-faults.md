# K55: a token was never renewed, a reset became 403, and the player page made two false statements

Found by two testers (models), with Chromium against the unchanged programs.

**How it showed.** (1) A title that took over a connection before its first login never renewed a token that lacked the title. (2) With a signature
for each URL, a broken connection reached the player as 403. (3) A free grant of premium showed as a purchase. (4) A freeze showed for a second as the
operator's switch.

**Cause.** (1) The connection counted a token as older than the title only once a gateway had accepted it. (2) Status 0 may be a refusal without CORS
headers, so the page tried the title's signature too, and returned that refusal. (3) The page took any later expiry for a purchase. (4) A freeze also
disables peers, and the page learns of it only from the next quote.

**Fix.** (1) Every title on a shared connection may renew the token once. (2) Once the CDN has accepted
such URLs as written, status 0 causes no second request. Before then, if the second request is refused too, the player gets the network error.
(3) The notice says that premium time was added. (4) The page names the operator only after a later quote has excluded a freeze.

**Cost.** A first title that the account may not watch costs one more call of `login`.

**Tests.** "a title renews the token ..." in `web/test/connection.test.js`, "a broken connection is no refusal ..." in `web/test/loading.test.js`, and
the frozen account in `web/test/status.test.js`.
