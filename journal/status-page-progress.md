# The status page's progress bar

The bar showed `phase_progress`, which belongs to one attempt of one phase. It fell from 69% to 11% at a phase change, and
from 36% to 16% at a coordinator failover, although progress must never go backward for any client.

| Option | Verdict |
|---|---|
| Give each phase an interval of the bar, and fill it by `phase_progress` | Still falls at a retry or a failover |
| Also keep the maximum in the page | Falls on a reload, and two viewers see different values |
| Store the maximum in etcd | Writes for a hint, and it would claim work that has been lost |
| Count committed phases and finished ranges only | Chosen: it is monotonic because the commits are |

The bar therefore stands still during ingest, and the phase column gives the attempt's percentage as text. The phases'
shares (15, 5, 15 and 65%) are about those of the full-size run in [scaling](../docs/scaling.md).
