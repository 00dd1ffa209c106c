# A counter went on from another instrument's total

**Found by** two independent tests of 48088cfe, on four real nodes.

## How it showed

A Modbus gauge that was restarted on another register signed 387.5 mm on a dry day. A spare Campbell logger with the station's name gave 79.8 mm.

## The cause

A counter knew its place only by the declaration and the topic. The Modbus host, unit, register and type never reached the decoder, and a TOA5 header's serial number was not read.

## The fix

A poll's place stands where a topic does. A counter also remembers each name that its last total came with, and begins anew when one changes. See [the decision](../decisions/one-fingerprint-for-an-instrument.md).

## Test

`a_polled_counter_begins_anew_in_another_place_and_goes_on_under_any_clock`, `a_counter_begins_anew_under_another_serial_number_and_not_when_the_old_rows_come_again` and `a_counter_begins_anew_with_a_replaced_sensor_of_the_declared_station`.

## What it costs, and what is left

A sensor that only gets a new address loses one step, behind a gap. A spool of an earlier release does not know its instrument, so a change that is made together with the upgrade is not seen.
