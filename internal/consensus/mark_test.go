package consensus

import (
	"encoding/binary"
	"os"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/slipway/internal/consensus/replica"
)

func TestAMarkCountsOnlyUntilTheMachineRestarts(t *testing.T) {
	disk := replica.Image{HardState: replica.HardState{Term: 2}, Entries: []*pb.Entry{{Index: new(uint64(1)), Term: new(uint64(2))}}}
	cfg := Config{ID: 1, Cluster: "test", Dir: t.TempDir(), MarkDir: t.TempDir()}
	marks, err := openMark(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer marks.close()
	wantMarked := func(what string, want bool) {
		t.Helper()
		evidence, err := marks.check(disk)
		if err != nil || evidence.Marked != want {
			t.Fatalf("%s gave %+v, %v", what, evidence, err)
		}
	}

	positions, _ := binary.Append(nil, binary.LittleEndian, [2]replica.Position{disk.Position(), disk.Position()})
	if err := os.WriteFile(marks.path, appendText(appendText(nil, firstMarkFormat), string(positions)), 0o600); err != nil {
		t.Fatal(err)
	}
	wantMarked("a mark in the first format", true)
	wantMarked("that mark, rewritten", true)
	marks.machineBoot = "the next"
	wantMarked("a mark that was kept on a disk", false)
}

func TestDamageBeforeTheLastRecordIsToldFromATornWrite(t *testing.T) {
	log := appendText(appendText(nil, logFormat), "owner")
	log = appendRecord(log, replica.Image{HardState: replica.HardState{Term: 1}}.Append)
	inner := len(log) - 1
	log = appendRecord(log, replica.Image{HardState: replica.HardState{Term: 2}}.Append)

	torn, err := parseLog(log[:len(log)-1])
	if err != nil || torn.damaged || torn.image.Term != 1 {
		t.Errorf("a torn log read as %+v, %v", torn, err)
	}
	log[inner] ^= 1
	damaged, err := parseLog(log)
	if err != nil || !damaged.damaged {
		t.Errorf("a damaged log read as %+v, %v", damaged, err)
	}
}
