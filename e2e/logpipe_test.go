package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestAServerOutlivesTheReaderOfItsLog(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 >tree/f; slipway publish tree")
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()

	addr := testport.Addr(t, "127.0.0.1")
	mirror := s.command(t.Context(), "exec env -u SLIPWAY_KEY slipway mirror --data mirror --access-log - --listen "+addr)
	mirror.Stdout = writer
	mirror.Stderr = writer
	must(mirror, mirror.Start())
	t.Cleanup(func() { _ = mirror.Wait() }) // the end of the test kills it
	s.awaitLatest(addr, 1)
}
