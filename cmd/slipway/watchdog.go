package main

import (
	"net"
	"os"
	"strconv"
	"time"
)

// feedWatchdog tells systemd that the process isn't frozen, if its unit has WatchdogSec. It goes on while the process stops.
func feedWatchdog() {
	microseconds, err := strconv.ParseInt(os.Getenv("WATCHDOG_USEC"), 10, 64)
	if err != nil || microseconds <= 0 {
		return
	}
	for ; ; time.Sleep(time.Duration(microseconds) * time.Microsecond / 4) {
		if socket, err := net.Dial("unixgram", os.Getenv("NOTIFY_SOCKET")); err == nil { // systemd's own remedy covers a failure
			_, _ = socket.Write([]byte("WATCHDOG=1"))
			_ = socket.Close()
		}
	}
}
