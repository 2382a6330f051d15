package origin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestTimesAreKeptOnlyInFoldersThatNoVersionHasFilled(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Retention: time.Second})
	client := c.Client(c.AdminKey)
	c.Publish(files{"a": "", "b": "", "c": "", "d": "", "used/deep/index": "old"})
	head := c.Publish(nil, "used")
	testcluster.Eventually(t, func() error {
		_, err := change{Request: request{Base: 1, DryRun: true}}.Send(t.Context(), client)
		if !errors.Is(err, fail.ErrExpired) {
			return errors.Join(errors.New("version 1 has yet to expire"), err)
		}
		return nil
	})

	const imported = 1_000_000_000
	records, changes, err := change{Files: files{"fresh/index": "new", "used/deep/index": "new"}}.Build()
	check(t, err)
	for i := range changes {
		changes[i].New.Stamp = imported
	}
	id := begin(t, client)
	check(t, client.Upload(t.Context(), id, records))
	outcome, err := client.Publish(t.Context(), request{ID: id, Base: head, KeepTimes: true}, testcluster.Sequence(changes))
	check(t, err)

	reader, err := session.Open(session.Options{Repo: c.Repo, StateDir: t.TempDir(), Timeout: testcluster.Timeout})
	check(t, err)
	defer reader.Close()
	s, err := reader.At(t.Context(), outcome.Version)
	check(t, err)
	defer s.Close()
	for path, kept := range map[string]bool{"fresh/index": true, "used/deep/index": false} {
		if e, err := s.Lstat(t.Context(), path); err != nil || (e.Stamp == imported) != kept {
			t.Errorf("%s has the time %d, %v", path, e.Stamp, err)
		}
	}
}
