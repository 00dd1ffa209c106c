//! What a gauge with a new spool would sign. It reads through the very same sources, and keeps nothing.

use std::ops::ControlFlow;
use std::pin::pin;

use crate::decode::Row;
use crate::delivery::{Delivery, Saved};
use crate::source::{Outlet, Start};
use crate::spool::{Known, Rain, Verdict};
use crate::{Declaration, Error, Notice, Sample, Source};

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
    let saved = Saved { spool: rand::random(), ..Saved::default() };
    let (outlet, mut deliveries, _stops_when_dropped) = Outlet::new();
    let (mut rain, terms) = (Rain::default(), declaration.rain());
    tokio::spawn(source.run(Start { declaration, saved, folder: scratch.path().into() }, outlet));
    let (mut stop, mut known) = (pin!(stop), Known::default());
    loop {
        let delivery = tokio::select! { () = &mut stop => None, delivery = deliveries.recv() => delivery };
        match delivery {
            None => return Ok(()),
            Some(Delivery::Message(message)) => {
                (message.stored)();
                known.limit();
                known.expect([&message.rows].into_iter());
                for item in message.rows.with_losses() {
                    let judged = rain.judge(item, &mut known, terms);
                    judged
                        .further
                        .into_iter()
                        .for_each(|(amount, why)| tell(Notice::skipped_row(&amount, why)));
                    judged.notices.into_iter().for_each(&mut tell);
                    let new = judged.verdict.as_ref().and_then(Verdict::new_values);
                    if let Some(Row { sample, doubt: Some(why), .. }) = new {
                        tell(Notice::Doubted(sample.time(), why.clone()));
                    }
                    if new.is_some_and(|row| show(row.sample.clone()).is_break()) {
                        return Ok(());
                    }
                }
                message.rows.skipped.into_iter().for_each(&mut tell);
            }
            Some(Delivery::Notice(notice)) => tell(notice),
            Some(Delivery::Failed(why) | Delivery::Refused(why)) => return Err(Error::Source(why)),
            Some(Delivery::Opened { .. } | Delivery::Closed) => {}
        }
    }
}
