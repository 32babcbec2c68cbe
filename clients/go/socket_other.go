//go:build !linux

package witnessrelay

import "syscall"

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }
