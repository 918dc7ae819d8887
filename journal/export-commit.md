# The export's commit

## Problem

The first commit wrote parts under their final names, guarded by a marker file that each writer checked before it
acted. Four faults were reported against it:

| Pause or kill | Result |
|---|---|
| A worker, between its marker check and opening its part | After `--overwrite`, its part replaced a new one under `_SUCCESS` |
| The asked node, while it wrote the manifest | The command timed out and removed the parts; the node then wrote `_SUCCESS` |
| The asked node, after it removed its marker | Its `_SUCCESS` landed on a later, partial export |
| A kill with `.manifest.json.*.tmp` present | Every `--overwrite` refused the directory |

Listing every mutation gave two more of the kind. A paused `--overwrite` deletes its successor's files, because deletion
was as unguarded as writing. And on S3 the node made the claim, so a request that waited in a paused node's socket
started a whole new `--overwrite` after the command had given up.

## Options

| Option | Outcome |
|---|---|
| Check the marker again, closer to the write | Narrows the window only |
| Write a sibling directory and rename it over `DIR` | Needs write access to the parent, fails if `DIR` is a mount point, and has no S3 form |
| A lease in etcd | The file system does not check it, and two clusters may share a destination |
| S3: stage objects and copy them | Possible with Arrow alone. But a stale worker can still put objects under the prefix, a copy in flight may outlive its source, and each byte is written twice |
| **A staging directory that is the source or target of every rename** | Chosen for file systems |
| **Multipart uploads that only the asked node completes** | Chosen for S3. Arrow hides upload IDs, so this uses the AWS SDK that Arrow already loads |

`docs/export.md` has the protocol. These details came from going through the pause points:

- Revocation is itself a mutation. A writer lists the others, then checks its own claim, then revokes only those listed.
- Removing a staging directory is not atomic, so a live writer could publish a half-removed `cycles/`. The directory is
  renamed first. An NFS client may keep using a renamed directory's handle, so `_SUCCESS` is a token that exists from
  the start and is unlinked before anything else. This was reasoned, not run on NFS.
- A paused worker of the *same* export must not replace the attempt that was accepted. Attempts have random names, and
  the asked node chooses one.
- Two exports of one job have parts with equal ETags, and every empty `_SUCCESS` has the same one, so `If-Match` alone
  protects nothing. Hence the export ID in part names and in `_SUCCESS`, on S3 only.
- MinIO is known to list uploads only by their whole key, so a successor could not find the parts' uploads. The commit
  record, at a fixed key, names them before any is completed.
- Keeping the earlier export until the commit would let it survive a failed `--overwrite`, but needs twice the space
  and leaves an outdated `_SUCCESS` in place for the whole export. It is still removed at the start.

## What failed

The first version deleted the manifest with `If-Match`. It passed on SeaweedFS 4.18, but 2 of the 18 pause points
failed on MinIO 2025-01-20, which ignores the header: a late delete removed the successor's `_SUCCESS` in one, and its
manifest, under `_SUCCESS`, in the other. The manifest is now replaced through an upload. The commit record had a key of
its own and the same weakness, so it moved to the manifest's key. `_SUCCESS` must be deleted,
and on such a server only a request with an expiry could fence that, which would rest on clocks. That case remains:
a whole export can look unfinished.

## Cost

A Parquet export of 2.4M cycles on 4 local nodes took 0.34, 0.34 and 0.36 s before, and 0.37, 0.42 and 0.44 s after, in
alternating runs. The machine was heavily loaded, the new API code was built with `-O1`, and the two clusters had
15 and 14 parts, so the cause of the difference is not known. No byte is written twice. Large exports were not timed.

## Related decisions

- A probe now creates a file instead of looking for the marker, so a node with a read-only mount gets no part. A part
  that cannot be written is repeated on another node.
- `export` of a `--count-only` job reported cycles that it had not written. It is refused; `--components-only` keeps the
  useful half.
- DuckDB infers the CSV dialect from a sample, and found no quote character when the first quoted ID came later.
  The documented statement now fixes the dialect, and a test runs the statement from the page.
