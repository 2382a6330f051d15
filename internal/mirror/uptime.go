package mirror

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// An uptime is a reading of the machine's monotonic clock, which all its processes share and
// nobody can set. It is zero where one boot can't be told from the next.
type uptime struct {
	Boot    string        `json:"boot"`
	Elapsed time.Duration `json:"elapsed"`
}

func readUptime() uptime {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id") // only Linux has it
	var now unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) != nil {
		return uptime{}
	}
	return uptime{strings.TrimSpace(string(boot)), time.Duration(now.Nano())}
}

// since returns the time that is known to have passed since an earlier reading.
func (u uptime) since(earlier uptime) time.Duration {
	if u.Boot == "" || u.Boot != earlier.Boot {
		return 0
	}
	return max(u.Elapsed-earlier.Elapsed, 0)
}
