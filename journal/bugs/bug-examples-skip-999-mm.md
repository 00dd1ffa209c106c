# The LoRaWAN examples skipped a distance of 999 mm

**Found by** an independent test of 48088cfe.

## How it showed

Under both examples, a distance of 999 mm, which is a flood of 4.201 m, was skipped as a failure code.

## The cause

They read millimetres, and lacked the `genuine = 999` that the manual asks for. So did the manual's command for Modbus.

## The fix

All three have it. A copy of an old example still skips that value, but [behind a gap](bug-refused-row-leaves-a-gate-clear.md).

## Test

`the_lorawan_examples_take_999_mm_and_no_code_for_a_missing_echo`.

## What it costs, and what is left

Nothing.
