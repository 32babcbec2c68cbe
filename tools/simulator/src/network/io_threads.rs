//! Reads that run on the daemon's I/O threads. The event loop gets their frames when they end.

use super::packet::{NetworkEvent, SocketId};
use super::rounds::IMMEDIATE_DELAY;
use super::stack::{Notification, Stack};
use crate::cpu::Task;
use crate::executor::Context;

pub struct OffloadedRead<M> {
    pub socket: SocketId,
    pub task: Task,
    pub notifications: Vec<Notification<M>>,
}

impl<M> Stack<M> {
    pub(super) fn count_offloaded_reads(&self, socket: SocketId) -> usize {
        self.offloaded_reads.iter().filter(|read| read.socket == socket).count()
    }

    /// Queues the frames of each read that has ended, and sets a timer for the next end. The reads of
    /// one socket share a thread, so they end in order.
    pub(super) fn finish_offloaded_reads<E: From<NetworkEvent<M>>>(
        &mut self,
        context: &mut Context<E>,
    ) {
        for read in std::mem::take(&mut self.offloaded_reads) {
            let end = self.cpu.find_earliest_end(context.now, read.task);
            if end <= context.now + IMMEDIATE_DELAY {
                self.notifications.extend(read.notifications);
                self.check_readable(read.socket, context);
            } else {
                self.offloaded_reads.push(read);
            }
        }
        self.set_io_timer(context);
    }

    pub(super) fn set_io_timer<E: From<NetworkEvent<M>>>(&mut self, context: &mut Context<E>) {
        let (now, tasks) = (context.now, self.offloaded_reads.iter().map(|read| read.task));
        if let Some(end) = tasks.map(|task| self.cpu.find_earliest_end(now, task)).min()
            && (self.io_timer_at <= now || end < self.io_timer_at)
        {
            self.io_timer_at = end.max(now + 1);
            context.schedule_event(self.io_timer_at, NetworkEvent::IoTimer);
        }
    }
}
