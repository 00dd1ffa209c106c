//! A spool that is full must always drain, also where the disk does not show how little room is left.

use tidewatch_disk::DiskFile;

use super::*;

/// A disk whose limit is a user's quota, which the file system's free room does not show.
#[derive(Debug)]
struct UnderQuota(MemoryDisk);

impl Disk for UnderQuota {
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        self.0.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn under_quota() -> Spool {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(2 << 20));
    let mut spool = Spool::open(Arc::new(UnderQuota(disk)), Access::Own, [1; 32], SensorId(0)).unwrap();
    spool.learn(0).unwrap();
    spool
}

/// Stores a level that changes, is steady for one long read, and changes until the disk is full. It gives the values.
fn fill(spool: &mut Spool, slack: u32) -> Vec<i32> {
    let changing = (5_000..).step_by(100).map(|first| Vec::from_iter(first..first + 100));
    let reads = [Vec::from_iter(0..4_000), vec![4_000; 100_000]].into_iter().chain(changing);
    let fits = |values: &Vec<i32>| {
        let read = message(values.iter().map(|&value| row(value, 1, false)));
        spool.take_into(spool.state.clone(), &[Delivery::Message(read)], slack).is_ok()
    };
    reads.take_while(fits).flatten().collect()
}

/// Earlier releases have left such spools.
#[test]
fn a_backlog_drains_though_too_few_pages_are_free_for_its_index() {
    let mut spool = under_quota();
    let values = fill(&mut spool, 0);
    assert!(values.len() > 110_000 && drain(&mut spool) == values);
}

#[test]
fn a_full_spool_with_equal_pages_uses_the_room_of_logged_rows_again() {
    let mut spool = under_quota();
    let values = fill(&mut spool, SLACK_PAGES);
    spool.hand_out(2_048, false).unwrap().iter().for_each(|held| spool.settle(held));
    take(&mut spool, 0..600, false).unwrap();
    assert!(drain(&mut spool).into_iter().eq(values[2_048..].iter().copied().chain(0..600)));
}
