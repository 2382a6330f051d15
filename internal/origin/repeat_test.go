package origin_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAnIDStandsForOneChangeAfterItsVersionHasExpired(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Retention: 2 * time.Second})
	client := c.Client(c.AdminKey)
	job := func(built files) change {
		return change{Request: request{Name: "zlib-1", Overwrite: true}, Files: built}
	}
	testrepo.Must(job(files{"index": "1", "pool/amd64": "1"}).Send(t.Context(), client))
	c.Publish(files{"index": "2"}, "pool")
	testcluster.Eventually(t, func() error {
		if _, err := (change{Request: request{Base: 1, DryRun: true}}).Send(t.Context(), client); !errors.Is(err, fail.ErrExpired) {
			return errors.Join(errors.New("version 1 has yet to expire"), err)
		}
		return nil
	})
	if again, err := job(files{"index": "3", "pool/amd64": "3"}).Send(t.Context(), client); err != nil || again.Version != 1 {
		t.Errorf("the same job got %+v, %v", again, err)
	}
	_, err := job(files{"index": "3", "pool/arm64": "3"}).Send(t.Context(), client)
	wantRefusal(t, err, "another change")
}
