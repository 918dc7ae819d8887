# The fault campaign stopped a correct run

**Found by** the campaign's seed 241, in a run of all 300.

**Symptom.** The case was "stopped at a violation", but its final history had none.

**Cause.** A wait of 20 s checks the history so far, to end a failed case early. An export was publishing at that moment. A command is recorded when it
ends, so the checker saw the directory change without one. The prefixes of the history from 29.8 to 30.2 s show that, and the later ones do not.

**Fix.** The early check leaves the promises about commands to the final one, which is unchanged. So are the schedule, its limits and its timing.
