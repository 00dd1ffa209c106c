# A gauge refused its own spool after a restore had undone its enrolment

An independent test of the operator's tools enrolled two gauges, lost those changes in a restore, and made them again in one. Their ids swapped. The gauge said that its spool belonged to another sensor, and its ten rows were never logged.

**The cause.** A spool knew its sensor only by its id, so that it outlasts a change of key.

**The fix.** It also keeps a digest of its last key. In a valley that has been restored, it follows that key to another id, and then finds its numbers missing and hands them in again. It takes a new name at its broker, since the session under that id is another gauge's.

**What was weighed.** To follow a key in any valley would log a gauge's rows a second time if it is enrolled anew.

**What it costs.** What the broker had queued under the old name is lost behind a gap. A spool must have been used by this release before the change of id.

**Test.** `a_spool_goes_with_its_key_to_another_id_after_a_restore`. The independent test showed the failure on real processes. Ours was not seen failing when it was written. We later had the spool go by its id alone again, and it failed with "it belongs to another sensor".
