package host

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestACertificateThatCannotBeSavedIsStillUsed(t *testing.T) {
	obstacle := filepath.Join(t.TempDir(), "data")
	if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	i := newIssuer(Config{}, nil, filepath.Join(obstacle, "acme"))
	err := i.manager.Cache.Put(t.Context(), "mirror.test", []byte("new"))
	if got, _ := i.manager.Cache.Get(t.Context(), "mirror.test"); err != nil || string(got) != "new" || len(i.problems()) != 1 {
		t.Fatalf("it has %q, after %v, and says %q", got, err, i.problems())
	}

	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	i.files.retry(t.Context())
	if saved, _ := os.ReadFile(filepath.Join(obstacle, "acme", "mirror.test")); string(saved) != "new" || len(i.problems()) > 0 {
		t.Errorf("the disk has %q, and it says %q", saved, i.problems())
	}
}

func TestAFailedReloadIsAProblemUntilOneSucceeds(t *testing.T) {
	h := &Host{config: Config{Logger: slog.New(slog.DiscardHandler)}}
	for want, outcome := range []error{nil, errors.New("a mistake")} {
		h.NoteReload(errors.New("an earlier mistake"))
		h.NoteReload(outcome)
		if problems := (&Listener{host: h}).Problems(); len(problems) != want {
			t.Errorf("after %v it says %q", outcome, problems)
		}
	}
}
