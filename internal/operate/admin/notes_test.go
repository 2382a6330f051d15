package admin

import (
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestALostOrderIsKeptOnlyIfItIsTheLastWordOnItsFile(t *testing.T) {
	type orders = []trust.Order
	inForce := func(stamp int64) trust.Order { return trust.Order{Stamp: stamp} }
	lifted := func(stamp int64) trust.Order { return trust.Order{Stamp: stamp, Lifted: true} }
	for name, c := range map[string]struct{ held, noted, want orders }{
		"all lost":              {nil, orders{lifted(1), inForce(2)}, orders{lifted(1), inForce(2)}},
		"second lost":           {orders{lifted(1)}, orders{lifted(1), inForce(2)}, orders{inForce(2)}},
		"lost under one stamp":  {orders{lifted(1)}, orders{lifted(1), inForce(1)}, orders{inForce(1)}},
		"lifted":                {orders{lifted(1)}, orders{inForce(1)}, nil},
		"replaced":              {orders{lifted(1), inForce(2)}, orders{inForce(1)}, nil},
		"given again":           {orders{inForce(3)}, orders{lifted(1), lifted(2)}, nil},
		"given again, lifted":   {orders{lifted(3)}, orders{lifted(1), inForce(2)}, nil},
		"refused by the origin": {orders{inForce(1)}, orders{lifted(1), lifted(2)}, nil},
	} {
		if got := lostOrders(c.held, c.noted); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestTheNotesOfAnEarlierReleaseAreRead(t *testing.T) {
	key := filepath.Join(t.TempDir(), AdminKeyFile)
	for suffix, text := range map[string]string{
		".takedowns": `{"format": 1, "root_key": "root", "orders": [{"id": 1, "reason": "bad"}]}`,
		".revoked":   "0a1b builder\n\n2c3d mirror\n",
	} {
		testrepo.Must(0, os.WriteFile(key+suffix, []byte(text), 0o644))
	}
	notes := testrepo.Must(ReadNotes("root", key))
	if len(notes) != 2 || notes[0].Orders[0].Reason != "bad" || !reflect.DeepEqual(notes[1].Revoked, []string{"0a1b", "2c3d"}) {
		t.Errorf("got %+v", notes)
	}
}

func TestCommandsThatRunTogetherKeepEachOthersNotes(t *testing.T) {
	file := filepath.Join(t.TempDir(), "admin.key.notes")
	const commands = 12
	var all sync.WaitGroup
	for range commands {
		all.Go(func() {
			err := editNotes(file, "root", func(notes *Notes) error {
				time.Sleep(5 * time.Millisecond) // as for a call to the origin
				notes.Revoked = append(notes.Revoked, "key")
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if got := len(testrepo.Must(readNotes(file)).Revoked); got != commands {
		t.Errorf("%d of %d revocations are noted", got, commands)
	}
}

func TestARevocationThatIsRunAgainConfirmsTheFirst(t *testing.T) {
	a := &Admin{keyFile: filepath.Join(t.TempDir(), AdminKeyFile), key: new(credential.Credential)}
	a.key.Role, a.repo.RootKey = credential.Admin, "root"
	unanswered := func() error { return os.ErrDeadlineExceeded }
	_ = a.noteRevoking("ci", []string{"0a1b"}, unanswered)
	_ = a.noteRevoking("other", []string{"2c3d"}, unanswered)
	testrepo.Must(0, a.noteRevoking("ci", nil, func() error { return nil }))
	notes := testrepo.Must(readNotes(a.keyFile + notesSuffix))
	if !reflect.DeepEqual(notes.Revoked, []string{"0a1b"}) || !reflect.DeepEqual(notes.Revoking, map[string]string{"2c3d": "other"}) {
		t.Errorf("got %+v", notes)
	}
}
