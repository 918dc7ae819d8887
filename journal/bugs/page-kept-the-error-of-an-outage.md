# The status page kept a search's error after the outage

**Found by** a model that tested the clients.

**How it showed.** A search timed out while the holders of a segment were paused. Seven minutes after they continued, the page still showed the error.

**Cause.** The backoff of ten times a search's duration was skipped only if the page's own refresh had failed.

**Fix.** It is also skipped when the number of nodes that are up rises.

**Test.** `test_failed_search_is_repeated_when_another_node_returns`.
