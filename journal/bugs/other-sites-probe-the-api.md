# Another site's page could probe an API on a LAN address (found by reading, beside D3)

**How it showed.** By reading; no browser was run. The API refuses a page of another site by its `Sec-Fetch-Site` header, which browsers send only to loopback and over HTTPS.
On a LAN address with an allow list, such a page could tell a 200 from a 404, and so whether the relay has had a message.

**Fix.** Every answer has `Cross-Origin-Resource-Policy: same-origin` and `X-Frame-Options: DENY`, so the browser fails both alike.

**Test.** `TestBrowsersAreToldToKeepAnswersFromOtherSites` (`internal/node/api`).

**Cost.** Two headers. There such a page can still set the node asking for a tally, without seeing the answer; a token stops that.

**Found by** a review of `2365766`.
