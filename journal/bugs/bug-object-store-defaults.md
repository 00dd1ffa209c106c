# Three habits of the storage library broke archives

**Found by** a review of other projects' reports against our libraries, with a small bucket of its own.

| How it showed | Cause | Fix |
|---|---|---|
| `s3://valley/mühltal` was kept under `m%C3%BChltal/`. An archive that had been uploaded was not found, and a second was begun | The library escapes a prefix that it is given as text | The prefix is parsed, and kept as it is |
| `recent/` grew without a word on a service with no `DeleteObjects` | The library removes even one object in bulk | It sends a plain `DELETE` |
| macOS's `Icon\r` in `segments` failed the audit | One name that the library would not write fails its whole listing | Folders are listed directly, and strangers' names are passed over |

Archives that were made at the escaped place must still open, so that is tried first. To try it second would save a request. But where the bug has made two archives, the escaped one is the one that was kept up, and a restore from the other would lose readings.

That costs one more request to open an archive whose prefix has such a sign. The three tests are in `cli/buckets.rs`.
