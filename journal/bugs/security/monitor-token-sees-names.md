# A monitor token saw the names of other tenants' streams

The reviewer of the promises found this in da2b78bd, as a contradiction of the manual (D18).

**How it showed.** The status page and `top` hide a stream's name from a token without `read` on it. `GET /v1/node` named the streams of the ten slowest follows to the same token.

**Cause.** That endpoint is older than the rule, and its sample does not pass through the gateway. The page's authors left it "as released", and documented the difference.

**Fix.** Both use `Access.isNameVisible`, and a hidden name is null. A dashboard that shows those names now needs `read`, which the changelog says. `/metrics` has no stream names.

**Test.** `CredentialTest.nodeReportHidesUnreadableNames` fails without the fix.
