# Each failover started the listing again

**Found by** a model that submitted a million files on a loaded machine.

**How it showed.** Three failovers fell into the listing, and the job spent six minutes before its first task. With terms that are shorter than a listing
it would never start.

**Cause.** Each coordinator drew a random listing ID, so the nodes began again while the abandoned listing still ran.

**Fix.** The ID of a job's first listing derives from the job's ID and its state sequence, and a node continues a listing whose ID it has. `resume`
changes the sequence, so no listing is older than the command that queued the job. A page with another digest than the earlier ones starts a new listing.

**Left.** A node abandons a listing after 30 s without any request. Listings that confirm the input must begin after the reads, and still start again.

**Test.** `NextCoordinatorContinuesTheListing` in `input_checks_test.cc`, and `SecondRequestWithTheSameIdContinuesTheListing`.
