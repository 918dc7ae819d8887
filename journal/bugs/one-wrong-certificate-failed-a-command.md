# One wrong certificate failed a command

**Found by** a model that tested the check of server names.

**How it showed.** With two endpoints, of which the first had a certificate for another name, a command exited with 1. The Python client raised `SSLCertVerificationError`.

**Cause.** Both clients took a refused certificate for their own misconfiguration, and did not fail over.

**Fix.** They try the other endpoints. The refusal ends the handshake, so that node gets no request and no token. They report the certificate's error if no endpoint has
ever been trusted, and otherwise an outage.

**Cost.** With a wrong `ca.pem`, every endpoint is tried before the error.

**Test.** `test_client_skips_an_endpoint_with_a_wrong_certificate`.
