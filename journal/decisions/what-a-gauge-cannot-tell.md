# Known issues of the gauge that stay open

These were weighed after 48088cfe, by reasoning about each pair of histories. None of the cures below was built.

| Issue | The honest input with the same bytes | The best cure that we found, and what speaks against it |
|---|---|---|
| A new level with the date and value of an old one | A message that comes again, or a download that lags behind a radio | A gap whenever an input rests at an old row. A logger that sends its last three rows as three messages would be `unknown` for good, and no declaration would cure that |
| Half a row | `41.2` or `250` as a whole row, and `level=1.20,battery=12.5,time=...` as one | None from the bytes |
| A last row without a newline | `level=4.2`, cut from `level=4.25` | None from the bytes. `whole = true` states it |
| A correction that is taken back | An operator corrects a row by a file, and the logger's next download overlaps it | Sign the first value again if its download has new rows too. That would undo the operator's correction, which is a false value in a likelier case |
| An offset or a unit that is removed at the upgrade | A logger's new datum under no offset | 48088cfe stored no conversion, so one of the two must be taken wrongly. [The other choice](../bugs/bug-corrections-pass-for-an-undeclared-offset.md) was tried, and lost true corrections |
| 999 mm between 998 and 1000 | A sensor that drowns near that level | Sign it once the next value is near too. The gap must be signed before that is known, so only one late row is gained. [Judging it by the last value](stated-meanings.md) has failed three times |

## Back-pressure for a gauge beyond its allowance

On a full disk, such a gauge loses its oldest waiting rows to its neighbours. To stop reading its input instead does not help where that loss matters:

- In a fleet, all devices share one subscription. The gauge's messages would fill the same disk from its mailbox, or stop every device's at the broker.
- A port cannot wait, so the gauge would lose its newest rows, and with them the flood.
- A file could wait, but keeps the dropped rows anyway. Its live rows would fall ever further behind, since the logger is faster than the allowance.
