# K111: the steps for adding a pool replace the public authority's certificate

**Found by** a tester (a model), who followed the manual on a cluster with a public certificate. `renew-certificate public` replaced it by one of the cluster's own authority, which no browser trusts, and `status --wait` exited with 0.

**Cause.** The command did not check who had issued the certificate, and two places told the operator to run it without that condition.

**Fix.** It refuses a certificate that the cluster's authority has not issued, and names the issuer. The steps for a pool now point to the procedure that covers both cases.

**Test.** `TestRenewalKeepsTheCertificateOfAPublicAuthority`. The tester's `pool-steps-replace-public-certificate.sh` exits with 0.
