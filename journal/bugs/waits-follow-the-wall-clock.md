# Timed waits lasted longer when the wall clock was set back

**Found by** a model that read the journal. No run showed it: the jump must fall into a wait that no notification ends.

**Symptom.** A timeout of the exchange, of an export's watchdog, of a listing's poll or of a postponed query would last longer by the size of the jump.

**Cause.** The pinned libstdc++ turns the timeout of a condition variable into a wall-clock deadline.

**Fix.** Timed waits use `MonotonicCondition`.

**Test.** `MonotonicConditionTest.TimesOutAlthoughTheWallClockIsSetBack`.
