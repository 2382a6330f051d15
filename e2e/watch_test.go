package e2e

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestWatchReportsEachVersionOnceItsShareOfTheFleetHasIt(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.addMirror("steady", "127.0.0.2")
	s.sh("slipway grant mirror late -o late.key")
	addr := testport.Addr(t, "127.0.0.3")
	startLate := func() (stop func()) {
		return s.serve("slipway mirror --data late --key late.key --listen %s --advertise http://%[1]s", addr)
	}
	publish := func(n int) { s.sh("echo %d > tree/f; slipway publish tree", n) }
	stopLate := startLate()
	publish(1)
	s.awaitOutput("late  ", "slipway status --wait 1 --fraction 1")
	stopLate()

	s.write("announce", `echo "$SLIPWAY_PREVIOUS-$SLIPWAY_VERSION:$(slipway cat f)" >> ran`)
	s.sh("chmod +x announce; echo 1 > announced")
	s.write("follow", "unset SLIPWAY_KEY\n"+blocksOf("pipelines.md")[0])
	s.sh("sed -i 's/^slipway watch/exec &/' follow")
	stopWatch := s.serve("sh follow")
	s.serve("slipway watch --reached 0.5 --after 1 --state other > half")
	publish(2)
	publish(3)
	s.awaitOutput("2\n3", "cat half")
	s.want("1", "cat announced")

	startLate() // it skips version 2
	s.awaitOutput("1\n2\n3", "cat announced")
	stopWatch()
	publish(4)
	s.serve("sh follow")
	s.awaitOutput("1\n2\n3\n4", "cat announced")
	s.want("1-2:2\n2-3:3\n3-4:4", "cat ran")

	s.wantExit(1, "--after 2", `slipway watch --reached 0 --after 0 --exec 'test $SLIPWAY_VERSION != 3' > passed`)
	s.want("1\n2", "cat passed")
	s.wantExit(2, "--reached", "slipway watch --reached 90")
	s.wantExit(2, "--exec is empty", "slipway watch --exec ''")
}
