//! The pool and the resident size belong to the process, so this test has its own.

use witness_commitment::CHUNK_LEN;
use witness_os::buffer_pool::{Buffer, PoolShare};

const BUFFER_COUNT: usize = 1024;
const BUFFERS_KIB: usize = BUFFER_COUNT * CHUNK_LEN / 1024;

fn read_resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    value.trim_end_matches("kB").trim().parse().unwrap()
}

fn allocate_buffers() -> Vec<Buffer> {
    let mut buffers = Vec::from_iter((0..BUFFER_COUNT).map(|_| Buffer::allocate(CHUNK_LEN)));
    buffers.iter_mut().for_each(|buffer| buffer.fill(7));
    buffers
}

#[test]
fn buffers_that_outlive_the_last_share_are_unmapped_on_drop() {
    let threshold_kib = read_resident_kib() + BUFFERS_KIB / 2;
    for _ in 0..2 {
        let share = PoolShare::new(BUFFER_COUNT * CHUNK_LEN, false);
        drop(allocate_buffers());
        assert!(read_resident_kib() > threshold_kib, "the share's memory was unmapped");
        let buffers = allocate_buffers();
        drop(share);
        assert!(buffers.iter().all(|buffer| buffer[0] == 7));
        drop(buffers);
        assert!(read_resident_kib() < threshold_kib, "the buffers are still mapped");
    }
}
