//! Where a gauge's values come from. A source hands over rows together with its cursor, and knows nothing of the store.

mod cursor;
mod file;
mod follow;
pub(crate) mod intake;
mod lead;
mod lines;
mod modbus;
mod named_pipe;
mod old_cursor;
mod once;
mod outlet;
mod past;
mod pump;
mod read_at;
mod reads;
mod stored_cursor;
mod stream;
#[cfg(test)]
mod tests;
mod turns;
mod unread;
mod watch;
mod zeros;

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

pub(crate) use self::cursor::{Doubt, Line};
pub(crate) use self::cursor::{FilePlace, Place, boot, input_id};
use self::follow::Follower;
pub(crate) use self::lead::Lead;
pub(crate) use self::lines::Lines;
pub use self::modbus::Poll;
pub(crate) use self::modbus::{Device, Every, Register};
use self::named_pipe::NamedPipe;
pub(crate) use self::old_cursor::OldCursor;
pub(crate) use self::outlet::Outlet;
use self::pump::Pump;
use self::reads::Reads;
use self::stream::Stream;
use crate::arrival::{IS_SORTED, IS_STORED};
use crate::decode::{Dating, Declaration};
use crate::delivery::{Delivery, Saved};
use crate::{Mailbox, Subscription, blocking, mqtt};

/// A gauge's input.
pub enum Source {
    /// A file, pipe, socket or port that is open already, as standard input is. It is read to its end.
    Open(File),
    /// The same by its name.
    File {
        /// Where it is.
        path: PathBuf,
        /// Whether its logger only ever adds to it. It is then read as a followed file is, but only to its present end.
        is_growing: bool,
    },
    /// A file of old records, which is read to its end and signed as an import.
    Import(PathBuf),
    /// A file or named pipe that is read without end, through rotation and truncation.
    Follow(PathBuf),
    /// A serial port, which is opened again whenever it has been unplugged.
    Port {
        /// Where it is.
        path: PathBuf,
        /// Its speed, if that is to be set.
        baud: Option<u32>,
    },
    /// The messages of an MQTT topic, without end.
    Mqtt(Subscription),
    /// One device's messages of a fleet's subscription, without end.
    Device(Mailbox),
    /// A sensor that is polled, without end.
    Modbus(Poll),
}

/// What a source starts with.
pub(crate) struct Start {
    pub(crate) declaration: Declaration,
    pub(crate) saved: Saved,
    /// Where the intake is kept.
    pub(crate) folder: PathBuf,
}

impl Source {
    /// Whether the gauge may give up on a full disk: the input keeps its rows, and nobody relies on its being followed.
    pub(crate) fn can_wait(&self) -> bool {
        match self {
            Self::Open(_) | Self::File { .. } | Self::Import(_) => {
                self.metadata().is_some_and(|it| it.is_file())
            }
            Self::Follow(_) | Self::Port { .. } | Self::Modbus(_) => false,
            Self::Mqtt(_) | Self::Device(_) => true,
        }
    }

    pub(crate) fn is_file(&self, path: &Path) -> bool {
        let both = self.metadata().zip(path.metadata().ok());
        both.is_some_and(|(own, other)| (own.dev(), own.ino()) == (other.dev(), other.ino()))
    }

    /// What tells a pipe, socket or port from any other, and from itself after a boot. It is 0 for any other input.
    pub(crate) fn stream_id(&self) -> u64 {
        let name = |it: fs::Metadata| format!("{} {} {}", it.dev(), it.ino(), boot());
        self.metadata().filter(|it| !it.is_file()).map_or(0, |it| input_id(&name(it)))
    }

    /// Whether it is a file or a named pipe, where nothing shows how long a row has lain.
    fn stores_rows(&self) -> bool {
        let kind = self.metadata().map(|it| it.file_type());
        let is_drivers = |file: &File| once::is_drivers(file).unwrap_or(false);
        match self {
            Self::Port { .. } | Self::Mqtt(_) | Self::Device(_) | Self::Modbus(_) => false,
            _ if kind.is_some_and(|kind| kind.is_char_device() || kind.is_socket()) => false,
            Self::Open(input) if kind.is_some_and(|kind| kind.is_fifo()) => has_path(input),
            Self::Open(input) => !is_drivers(input),
            // A shell gives an unnamed pipe as a path such as `/dev/fd/63`.
            Self::File { path, .. } | Self::Follow(path) if kind.is_some_and(|kind| kind.is_fifo()) => {
                path.canonicalize().is_ok()
            }
            Self::File { path, is_growing: false } => File::open(path).is_ok_and(|file| !is_drivers(&file)),
            Self::File { .. } | Self::Import(_) | Self::Follow(_) => true,
        }
    }

    fn opening(&self) -> Delivery {
        let is_pipe = self.metadata().is_some_and(|it| it.file_type().is_fifo());
        let was_emptied = matches!(self, Self::Follow(path) if is_pipe && !named_pipe::has_reader(path));
        Delivery::Opened { stream: self.stream_id(), was_emptied }
    }

    fn metadata(&self) -> Option<fs::Metadata> {
        match self {
            Self::Open(file) => file.metadata().ok(),
            Self::File { path, .. } | Self::Import(path) | Self::Follow(path) | Self::Port { path, .. } => {
                path.metadata().ok()
            }
            Self::Mqtt(_) | Self::Device(_) | Self::Modbus(_) => None,
        }
    }

    /// Delivers until the input ends or the outlet is stopped.
    pub(crate) async fn run(self, mut start: Start, outlet: Outlet) {
        if let Self::Modbus(poll) = &self {
            start.declaration = poll.declare(start.declaration);
        }
        let repeats = match &self {
            Self::Mqtt(_) => start.declaration.check_identity(),
            Self::Modbus(poll) => poll.check_rain(&start.declaration),
            _ => Ok(()),
        };
        let deliver = async {
            let source = match self {
                Self::Modbus(poll) if repeats.is_ok() => Self::Open(poll.start(outlet.clone())?),
                source => source,
            };
            source.deliver(start, repeats.err(), outlet.clone()).await
        };
        if let Err(error) = deliver.await {
            outlet.send(Delivery::Failed(error.to_string())).await;
        }
    }

    async fn deliver(
        self,
        Start { declaration, saved, folder }: Start,
        refusal: Option<String>,
        outlet: Outlet,
    ) -> io::Result<()> {
        // What an earlier gauge took from a pipe or port comes first, whatever this one reads.
        let pump = Pump::resume(&folder, Reads::new(declaration.clone(), saved), outlet.clone()).await;
        let look =
            move || (self.metadata().map(|it| it.file_type()), self.opening(), self.stores_rows(), self);
        let (kind, opened, stores_rows, source) = blocking(look).await;
        outlet.send(opened).await;
        let need =
            matches!(source, Self::Device(_)).then_some(IS_SORTED).or(stores_rows.then_some(IS_STORED));
        let unmet = need.filter(|_| matches!(declaration.dating(), Dating::Arrival | Dating::Never));
        let undated = unmet.map(|need| format!("its declaration gives rows no time, and {need}"));
        if let Some(why) = undated.or(refusal).or(declaration.check_period().err()) {
            pump.finish().await;
            outlet.send(Delivery::Refused(why)).await;
            return Ok(());
        }
        let source = match source {
            Self::Follow(path) if kind.is_some_and(|kind| kind.is_fifo()) => {
                return pump.read_to_end(Vec::new(), Some(NamedPipe::new(path))).await;
            }
            Self::Follow(path) if kind.is_some_and(|kind| kind.is_char_device()) => {
                Self::Port { path, baud: None }
            }
            Self::File { path, .. } if kind.is_some_and(|kind| kind.is_fifo()) => {
                let pipe = blocking(move || named_pipe::open(&path).map_err(about(&path))).await?;
                return pump.read_to_end(vec![pipe], None).await;
            }
            Self::File { path, is_growing } if !is_growing || !kind.is_some_and(|kind| kind.is_file()) => {
                Self::Open(blocking(move || File::open(&path).map_err(about(&path))).await?)
            }
            source => source,
        };
        match source {
            Self::Port { path, baud } => pump.read_port(&path, baud).await,
            Self::Open(input) if !kind.is_some_and(|kind| kind.is_file()) => {
                pump.read_to_end(vec![blocking(|| Stream::new(input)?.locked()).await?], None).await
            }
            source => {
                let Some(saved) = pump.finish().await else { return Ok(()) };
                match source {
                    Self::Open(input) if stores_rows => {
                        once::read_once(input, declaration, saved, outlet).await
                    }
                    Self::Import(path) => {
                        once::import(&path, declaration, saved, outlet).await.map_err(about(&path))
                    }
                    Self::Open(input) => once::read_driver(input, declaration, saved, outlet).await,
                    Self::File { path, .. } => {
                        Follower::new(&path, declaration, &saved)?.run(outlet, false).await
                    }
                    Self::Follow(path) => Follower::new(&path, declaration, &saved)?.run(outlet, true).await,
                    Self::Mqtt(subscription) => {
                        mqtt::listen(subscription, declaration, saved, outlet.gauge, outlet.stop).await;
                        Ok(())
                    }
                    Self::Device(mailbox) => mailbox.deliver(declaration, saved, outlet).await,
                    Self::Port { .. } | Self::Modbus(_) => unreachable!("it is read above"),
                }
            }
        }
    }
}

/// A path, or a name such as `pipe:[1234]`.
fn name_of(input: &File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", input.as_raw_fd())).ok()
}

fn has_path(input: &File) -> bool {
    name_of(input).is_some_and(|name| name.is_absolute())
}

fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
