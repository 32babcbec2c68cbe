# Embedding

## The problem

A language model that tried to embed the relay found that `run` blocks, panics inside a Tokio runtime, returns no handle, and installs a panic hook that ends the process.
That hook was also the relay's only protection against a core that a panic has left in the middle of an update.

## Where the calls run

| Option | Result |
|---|---|
| On the caller's runtime | Not built. A dropped runtime would cancel a publish between its signature and its store, a busy node would delay the relay's timers, and a panic of the relay would unwind the caller's task |
| The handle holds the relay's state, and spawns on its runtime | Not built. The state owns the signing records, so a handle that outlives a failure would keep their locks |
| **The handle sends closures to the relay's `api` thread** | It holds only channels. A read of 1 KiB takes 0.1 to 0.2 ms, against 0.2 to 0.5 ms through HTTP |

The closures call the HTTP handlers' functions, so no check exists twice. A test compares the whole error of both interfaces for 12 refusals.
Reads and publishes are cancelled with their future, as a disconnect cancels them. Without that, 4,096 abandoned reads blocked every later call. Updates run to their end.

The HTTP API is a method, not a configuration key. A key would have had to reach `doctor`, `config check`, the reload and every command.

## Panics without a hook

Tokio discards the panic of a task, and its option to stop the runtime instead is unstable. So each task and thread runs in a wrapper that reports to the
thread's group, and clippy forbids the plain `spawn`. The core's lock records a panic before it is released, and every later call unwinds. Each part was switched off once:

| Without | The test saw |
|---|---|
| The check in the core's lock | Two more threads entered the core after its panic |
| The wrapper of tasks | A publish that never returned, after a panic outside the core |

An I/O thread passes its panic to the driver, which may be waiting for that job. This was checked once with an injected panic, and has no test.

After a panic, nothing is flushed from the core or the signing record's memory: the stop is a crash, which the stores already survive. The daemon keeps its hook and exit code 101.

## What a stop had to release

- The threads `buffer-pool`, `host-usage` and `io-N` were never joined, and the first never ended.
- The buffer pool stays process-wide, because a chunk's `Bytes` can outlive its relay. Each relay adds a share to its size, and a stop unmaps the excess.
- The metrics registry was already per relay, and the file locks already conflict within one process.
- A first version gave the blocking threads 0.5 s after the flush, as the daemon did. That would have reported a healthy write of 600 MiB as a stalled disk. One deadline now covers the whole stop.

## A publish copies once

Chunks could be slices of the caller's `Bytes`. That was not built: the pool is allocated to the cache's size at the start, so a producer would hold up to twice
`memory_cache_mib`, and direct I/O would need a copy of unaligned chunks anyway. [Performance](../docs/performance.md#embedded) has the times.

The first benchmark published without a pause, and three runs each showed publishes of 1.1 s and 1.6 s, through either interface. That was the backpressure of a
backlog, and it vanished at the block interval of 2 s. A publish of 1 KiB took 6 to 9 ms and one of 777 KiB 2 to 3 ms, through both interfaces. The small ones
were the relay's first, and the cause was not examined.
