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

func TestWatchFailsOverAVersionThatExpiredUnreported(t *testing.T) {
	s := newLoneSite(t, 2*time.Second)
	s.sh("for n in 1 2 3; do echo $n > tree/f; slipway publish tree; done")
	s.awaitOutput("with 1 retained", "slipway status")
	s.wantExit(5, "--after 2", "slipway watch --reached 0 --after 1 --exec false")
	s.wantExit(1, "failed for version 3", "slipway watch --reached 0 --after 2 --exec false")
	s.serve(`slipway watch --reached 0 --after 2 --exec 'slipway diff "$SLIPWAY_PREVIOUS" "$SLIPWAY_VERSION" >changes'`)
	s.awaitOutput("A f", "cat changes")
}

func TestSilentMirrorsStillCountAfterARecovery(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	node := s.origin.Nodes[0]
	s.sh("slipway grant mirror silent -o silent.key; echo 1 > tree/f; slipway publish tree")
	stop := s.serve("slipway mirror --data silent --key silent.key --listen %s", testport.Addr(t, "127.0.0.2"))
	s.sh("slipway status --wait 1; slipway backup backup")
	stop()
	node.Stop()
	s.sh("rm -r %s; slipway recover --data %[1]s --config %s --backup backup --without silent-mirrors", node.Dir, node.ConfigFile)
	node.Start()
	node.AwaitVersion(1000000001)
	s.awaitOutput("0 of 1 mirrors", "slipway status --wait 1 --fraction 0.5 --deadline 1s 2>&1 || true")
}
