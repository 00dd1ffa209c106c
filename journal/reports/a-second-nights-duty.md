# A second night's duty

Can someone who has only the manual install a valley and stand a night's duty while its nodes fail? A model did this with the release build of `fa25e972`.
It read the README, `docs/`, `examples/` and `--help`, and no source, test or journal. **No reading was lost or wrong, and every flood closed the gate.** Three lesser faults turned up.

## Setting up

LibreOffice Calc saved the station list with semicolons and decimal commas, and a byte order mark and CRLF were then added. It had empty rows, a note with a line break, and names such as `Ford, upper`, `The "Lock"` and `007`.
It named seven nodes in three sites, a holder, two officers and 200 gauges. It was taken at the first try.

| Command | Times |
|---|--:|
| `keygen list`, on seven nodes, the office, a laptop and the gateway | 10 |
| `roster assemble` | 1 |
| `init --start` | 7 |
| `gauge --config` | 1 |
| **In all** | **19** |

That meets the aim of under 20 only because one officer shares the office's machine with the holder. The first rules (`propose`, `approve`) and the gate's follower make it 22.
Not counted are copying files, starting Mosquitto, `roster check` for the gauges' ids, and writing the gateway's config, the logger's declaration and the rules.

## The night

It lasted 14 minutes, on four cores and loopback, with no loss or delay between nodes. Each gauge reported every 2 s: 199 through one MQTT subscription, and one through a logger's CSV in centimetres and German local time.

A script struck two random nodes at once for 10 to 20 s, waited until both were healthy, and struck again 3 s later. That made **35 kills, 31 pauses and 26 wiped disks**. The slowest pair was healthy 3.4 s after its return.
The follower was also cut off 20 times and frozen once. In one flood it was killed together with the gateway, while the webhook's receiver answered 503. A gauge was added to the roster with two nodes down.
The PLC was a script that ran `mbpoll` about eight times a second, with the manual's two lines of logic.

| Duty | Result |
|---|---|
| Lower a threshold under a river that is already over it, twice | The PLC read `alert` 0.9 and 0.7 s after the second officer began `approve` |
| Suspend a gauge that has raised a false alert | `unknown` 1.1 s after the command began, and `clear` only after `resume` and low readings |
| Two floods | The PLC closed the gate about 0.3 and 0.2 s after the second gauge's high reading |
| Cut the follower off with nftables | `unknown` after 2.8 to 4.96 s in 15 cuts, polled every 5 ms. Five more, seen through `mbpoll`, took 3.9 to 5.03 s, which includes up to 0.13 s of polling |
| Freeze the follower | The heartbeat closed the gate after 3.0 s |
| Acknowledge, and record the gate's movement | Both were in the log and on the page. An acknowledgement from before a threshold was lowered rightly did not answer the new alert |
| Webhook | All 18 documents were accepted once each, and equal the follower's files |
| Proof with no network | One file of 3.1 MB bore out all 18 documents, and held 63 statements. Two statements' receipts verified too |
| The log against what was fed in | All 81,400 readings were there once, in order, with their exact times and values. `audit` found seven copies of one log |
| Series in pandas | The mean, least, most and sum of 200 gauges in steps of 10 s matched pandas's own to 4e-15, in 16,495 cells each, with an officers' correction applied |

The readings' waits for their receipts were not measured. Nor were TLS, the Debian package, archives or a failing broker tried.

## A tired person's mistakes

These were refused with their cause, or did no harm:

- approving one's own, an ended or a wrong proposal, or using a holder's or a gauge's key;
- rules with a decimal comma, a wrong id, or `clear` over `above`;
- a list in Windows-1252, UTF-16 or XLSX, or with a title row, a repeated name, address or device, or a device that the spreadsheet had rounded;
- making the gateway's keys again in another folder, assembling twice, and starting a second gateway or `init` on a running node;
- suspending `12` when that is one gauge's name and another's id;
- saving the logger's file again without its seconds or trailing zeros, which logged nothing twice.

## What went wrong

1. **A forged alert is called unverified, and offline for a wrong reason.** With one level changed in its description, `verify --offline EVIDENCE ALERT` says that the description was not checked, for want of the log. The same evidence verifies the true document. Online it names the difference. Both exit with 3, where the manual promises 1 for a false document. No forgery got 0.
2. **`officer ack` takes the identifier of an alert that never was.** It exits with 0, and the Shift view then shows "gauge 1048577" for it.
3. **An officer's command is slow while a node hangs.** Of 40 notes, 34 took under 0.4 s, and six took 2.6 to 6.6 s, each while a node was paused. All were saved once. The cause was not traced.

Two things surprised a reader of the manual. At both changes of a threshold, every Modbus register said 0 for one poll, even those of rules that had not changed, so the manual's PLC logic closes every gate for that moment.
And a document's `rulesVersion` was 7 under both versions 1 and 2 of the log's rules, so it is not the version that officers see.
