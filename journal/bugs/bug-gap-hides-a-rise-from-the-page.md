# A gap in a drowned gauge's last window keeps its rise off the page

An independent test of [the page's fix](bug-page-forgets-a-drowned-gauges-rise.md) found it on real nodes, and the program before that fix has it too. One `NAN` of rain had left a gap. The page said `unknown`, and the gate `alert`.

By reading, the look back in `river/lead_up.rs` stops at any missing number. It is open, and there was no time for an attempt or a test.
