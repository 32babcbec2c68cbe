package witnessrelay

import "syscall"

// configureSocket selects Reno, because a system default of BBR paces a publish with timers. A
// kernel may refuse it, which costs only speed.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
	})
}
