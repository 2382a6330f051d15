package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Peers remember that a boot has said so.
func TestABootNeverTakesBackThatItIsProven(t *testing.T) {
	run(t, 3, false, func(w *world) {
		moved := w.found()[2]
		moveBack := moved.moveAway()
		moved.start()
		w.await(5*second, "its proof", moved.replica.proven)
		w.commit(second)
		moveBack()
		w.isolate(moved)
		moved.start()
		w.await(second, "its mark to prove it", moved.replica.proven)

		saidProven := map[uint64]bool{moved.replica.boot: true}
		var saidUnproven bool
		w.calm()
		w.intercept = func(_ uint64, e Envelope) bool {
			if e.From == moved.ID && e.Message == nil {
				if saidProven[e.FromBoot] && !e.Proven {
					violated("boot %x takes its word back", e.FromBoot)
				}
				saidProven[e.FromBoot] = e.Proven
				saidUnproven = saidUnproven || !e.Proven
			}
			return false
		}
		w.await(5*second, "it to learn where it has been", func() bool { return moved.replica.proof.superseded })
		moved.replica.greetPeers()
		w.await(10*second, "its second proof", moved.replica.proven)
		if !saidUnproven {
			violated("it never said that it was unproven")
		}
	})
}

// An earlier release, or another machine, stores entries and leaves the mark behind.
func TestADiskThatIsAheadOfItsMarkTakesAVouch(t *testing.T) {
	run(t, 3, false, func(w *world) {
		alive, _ := w.loseMinority()
		n := alive[1]
		n.crash()
		left := *n.mark
		n.start()
		w.commit(5 * second)
		n.reboot()
		n.mark = &left
		n.start()
		w.expectUnproven(n)
		if err := n.replica.Vouch(); err != nil {
			violated("the vouch got %v", err)
		}
		w.commit(5 * second)
	})
}

func TestALongerLogThatHasForgottenAVoteIsAltered(t *testing.T) {
	marked := Position{Term: 3, Vote: 2, LastIndex: 1, LastTerm: 2}
	longer := []*pb.Entry{{Index: new(uint64(2)), Term: new(uint64(2))}}
	for _, hard := range []HardState{{Term: 2, Vote: 2}, {Term: 3}, {Term: 3, Vote: 1}} {
		if evidence, _ := (Mark{From: marked, To: marked}).Check(Image{HardState: hard, Entries: longer}); !evidence.Altered {
			t.Errorf("%+v gave %+v", hard, evidence)
		}
	}
}
