//! A thread on which the sensors of one stretch take turns.
//!
//! A real sensor has a processor to itself. Here hundreds share one, and none may take the wait for it for a node's
//! silence: it would repeat its requests, which would lengthen the wait for all. So the sensors are *local* tasks, in a
//! queue of their own. After each batch of them, the thread writes their requests and reads the answers that have come.
//! A thread that is short of time thus delays readings, which counts against the valley, but not requests under way.

use std::io;
use std::thread::{self, JoinHandle};

use tokio::sync::oneshot;
use tokio::task::LocalSet;

/// The most turns that connections get between two batches of sensors. It is far more than one batch gives them to do.
const CONNECTION_TURNS_MAX: u32 = 4096;

/// Dropping it ends the thread's tasks, and waits until they are gone.
pub(super) struct SensorThread {
    /// Closed once the whole load is handed in.
    load: oneshot::Sender<()>,
    /// The thread ends when the sender is dropped.
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl SensorThread {
    /// Runs `hand_in`, and goes on with the tasks that it leaves behind. They must share no connection with other threads.
    pub(super) fn spawn(hand_in: impl Future<Output = ()> + Send + 'static) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .event_interval(CONNECTION_TURNS_MAX)
            .enable_all()
            .build()?;
        let ((load, unfinished), (keep, dropped)) = (oneshot::channel(), oneshot::channel());
        let thread = thread::Builder::new().name("sensors".into()).spawn(move || {
            let sensors = LocalSet::new();
            sensors.spawn_local(async move {
                hand_in.await;
                drop(unfinished);
            });
            sensors.block_on(&runtime, dropped).ok();
        })?;
        Ok(Self { load, running: Some((keep, thread)) })
    }

    pub(super) fn has_handed_in(&self) -> bool {
        self.load.is_closed()
    }
}

impl Drop for SensorThread {
    fn drop(&mut self) {
        if let Some((keep, thread)) = self.running.take() {
            drop(keep);
            // A panic there has been printed.
            thread.join().ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use tokio::task::spawn_local;

    use super::*;

    #[test]
    fn a_request_does_not_wait_behind_the_other_sensors() {
        const SENSORS: usize = 2000;
        let (note, notes) = channel();
        let _thread = SensorThread::spawn(async move {
            for _ in 0..SENSORS {
                let note = note.clone();
                spawn_local(async move {
                    note.send(1).unwrap();
                    // A request passes through several tasks on its way to the socket.
                    let write = async move { note.send(-1).unwrap() };
                    tokio::spawn(async { tokio::spawn(async { tokio::spawn(write).await }).await });
                });
            }
        });
        let under_way = notes.iter().take(2 * SENSORS).scan(0, |count, change| {
            *count += change;
            Some(*count)
        });
        assert!(under_way.max().unwrap() < 200);
    }
}
