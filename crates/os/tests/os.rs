//! Buffers, file replacement and the priority of commits.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use witness_commitment::CHUNK_LEN;
use witness_os::buffer_pool::{Buffer, PartialBuffer};
use witness_os::commit_priority::{CommitWait, run_commit, yield_to_commits};
use witness_os::files::{create_directory, replace_file};

/// The only test that takes pooled buffers, since the pool is shared by the process.
#[test]
fn chunk_is_aligned_and_its_memory_is_reused_after_the_last_reference() {
    let frame = Buffer::allocate(CHUNK_LEN + 77).freeze();
    let (frame_end, chunk) = (frame.as_ptr_range().end, frame.slice(77..));
    assert_eq!(chunk.as_ptr().align_offset(512), 0);
    drop(frame);
    let other = Buffer::allocate(CHUNK_LEN + 77);
    assert_ne!(other.as_ptr_range().end, frame_end);
    drop(chunk);
    assert_eq!(Buffer::allocate(CHUNK_LEN + 77).as_ptr_range().end, frame_end);
}

#[test]
fn partial_buffer_takes_only_the_bytes_that_it_lacks() {
    let (mut buffer, mut input) = (PartialBuffer::allocate(5), &b"defg"[..]);
    assert!(!buffer.fill_from(&mut &b"abc"[..]));
    assert!(buffer.fill_from(&mut input));
    assert_eq!((&buffer.freeze()[..], input), (&b"abcde"[..], &b"fg"[..]));

    let mut unfinished = PartialBuffer::allocate(5);
    unfinished.fill_from(&mut input);
    assert_eq!(unfinished.freeze(), "fg");
}

#[test]
fn replaced_file_is_readable_by_all_and_leaves_no_temporary_file() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("missing/parent");
    create_directory(&directory).unwrap();
    let path = directory.join("marker");
    replace_file(&path, b"a longer first content").unwrap();
    replace_file(&path, b"second").unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"second");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o644);
    assert_eq!(directory.read_dir().unwrap().count(), 1);
}

#[test]
fn write_yields_to_a_running_commit_until_its_deadline() {
    let yield_until = |deadline, wait| {
        yield_to_commits(|| if Instant::now() < deadline { wait } else { CommitWait::Nothing });
    };
    for wait in [CommitWait::CommitsAndPause, CommitWait::RunningCommit] {
        let deadline = Instant::now() + Duration::from_millis(100);
        run_commit(|| yield_until(deadline, wait));
        assert!(Instant::now() >= deadline);

        let deadline = Instant::now() + Duration::from_secs(60);
        yield_until(deadline, wait);
        assert!(Instant::now() < deadline);
    }
}

#[test]
fn write_that_waits_for_the_running_commit_does_not_wait_for_the_next() {
    let deadline = Instant::now() + Duration::from_secs(60);
    run_commit(|| {
        yield_to_commits(|| {
            assert!(Instant::now() < deadline, "consecutive commits starve the write");
            run_commit(|| CommitWait::RunningCommit)
        })
    });
}

#[test]
fn write_yields_only_to_the_commits_of_its_thread_group() {
    let group = witness_os::threads::ThreadGroup::get_current();
    let has_yielded = |is_same_group| {
        let (group, poll_count) = (group.clone(), std::cell::Cell::new(0));
        let write = std::thread::spawn(move || {
            if is_same_group {
                group.enter();
            }
            let waits = [CommitWait::CommitsAndPause, CommitWait::Nothing];
            yield_to_commits(|| waits[poll_count.replace(poll_count.get() + 1)]);
            poll_count.get() > 1
        });
        write.join().unwrap()
    };
    assert_eq!(run_commit(|| [true, false].map(has_yielded)), [true, false]);
}
