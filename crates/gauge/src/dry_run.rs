//! What a gauge with a new spool would sign. It reads through the very same sources, into a spool in memory.

use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;

use tidewatch_disk::MemoryDisk;
use tidewatch_proof::{Reading, SensorId};

use crate::delivery::Delivery;
use crate::source::{Outlet, Start};
use crate::spool::{Access, Held, Spool};
use crate::{Declaration, Error, Notice, Sample, Source};

/// The most deliveries that are stored at once, and the most entries that are shown at once.
const BATCH: (usize, u64) = (256, 4096);

/// Shows each reading until the source has ended, until `stop`, or until `show` has had enough.
pub async fn dry_run(
    source: Source,
    declaration: Declaration,
    stop: impl Future<Output = ()>,
    mut show: impl FnMut(Sample) -> ControlFlow<()>,
    mut tell: impl FnMut(Notice),
) -> Result<(), Error> {
    // A pipe or a port is read through a file.
    let scratch = tempfile::tempdir()?;
    let mut spool = Spool::open(Arc::new(MemoryDisk::new()), Access::Own, [0; 32], SensorId(0))?;
    spool.learn(0)?;
    spool.rain = declaration.rain();
    let (outlet, mut deliveries, _stops_when_dropped) = Outlet::new();
    tokio::spawn(
        source.run(Start { declaration, saved: spool.saved(), folder: scratch.path().into() }, outlet),
    );
    let (mut stop, mut batch) = (pin!(stop), Vec::new());
    while tokio::select! { () = &mut stop => 0, count = deliveries.recv_many(&mut batch, BATCH.0) => count }
        > 0
    {
        for delivery in &mut batch {
            if let Delivery::Message(message) = delivery {
                message.rows.kept.clear();
            }
        }
        spool.take(&batch)?;
        let is_of_rows = |notice: &Notice| !matches!(notice, Notice::Kept(_) | Notice::NotKept(_));
        spool.notices.drain(..).filter(is_of_rows).for_each(&mut tell);
        while let some @ [_, ..] = &spool.hand_out(BATCH.1, false)?[..] {
            for held in some {
                spool.settle(held);
                let Held::Reading { sample, .. } = held else { continue };
                let measurements =
                    sample.measurements.iter().copied().filter(|it| *it != Reading::IMPORT).collect();
                if show(Sample { measurements, ..*sample }).is_break() {
                    return Ok(());
                }
            }
        }
        for delivery in batch.drain(..) {
            match delivery {
                Delivery::Message(message) => {
                    (message.stored)();
                    message.rows.skipped.into_iter().for_each(&mut tell);
                }
                Delivery::Notice(notice) => tell(notice),
                Delivery::Failed(why) | Delivery::Refused(why) => return Err(Error::Source(why)),
                Delivery::Opened { .. } | Delivery::Closed => {}
            }
        }
    }
    Ok(())
}
