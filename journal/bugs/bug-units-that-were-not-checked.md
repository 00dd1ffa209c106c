# Feet, psi and per cent were signed as metres

Status: fixed for units that the input names in a way that the gauge knows.

## How it showed

Independent tests of loggers' inputs had these signed as they stood, with exit code 0: `Level 4.2 psi`, a table under the title `UNIT: ft`, a JSON column whose array of units turns from `m` to `ft`, and the headers `Rain (in.)`, `Rain (0.1 mm)` and `ftH2O` under a declared unit.
A wider header in a comment was also passed over, so a battery was read as the level.

## The cause

One check compares units, but each format decided alone what to give it. Labelled lines dropped a unit of another quantity, titles were not read, and an array passed if any item agreed. A declared unit excused every spelling that was not listed.

## The fix

- A labelled value keeps any unit that touches it. A separate word is a unit unless it looks like the next label and a value follows it.
- A unit in a title counts if it follows the word "unit" or a value's name, and no number. So `Elevation: 120 ft` costs nothing. The header's own unit comes first.
- An array of units as long as the times is read row by row.
- A text is understood by the factor and the unit with which it begins.
- Rows as wide as a comment that may be a wider header are refused.

The alternative was to demand `unit` for every field whose header has none. That breaks sound declarations, and still signs a file whose title has changed to feet.

## What it costs

A title that names the unit of some other column can refuse a value that has none in its header. `scale = 1` with no `unit` turns the check off.

## The tests

Four tests in `decode/tests/stated_units.rs` failed before, and so did `rows_that_fit_a_wider_header_in_a_comment_are_not_read_by_the_old_one`. `a_title_that_measures_something_else_costs_no_value` is the honest side.

## Attempts to break it

An independent test stopped a gauge with `# level checked at the foot of the bridge`, and had feet signed after a repeated header. Our rule for titles was too loose in what it read, and too quick to forget. A unit must now stand straight behind the name or the word "unit". It is tied to the kind that was named, and holds until another of its kind or another input's header comes.
