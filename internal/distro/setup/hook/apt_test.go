package hook

import (
	"fmt"
	"io"
	"testing"

	"github.com/harborline/slipway/internal/distro/pinlist"
	"github.com/harborline/slipway/internal/distro/setup/pin"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestAptsWaitingPackagesAreLookedUpTogether(t *testing.T) {
	testrepo.Simulate(t, func(t *testing.T, repo *testrepo.Repo) {
		files := testrepo.Files{}
		var requests []aptMessage
		for i := range 10 {
			name := fmt.Sprintf("pool/%d/p.deb", i)
			files[name] = name
			requests = append(requests, aptMessage{"600", map[string][]string{"URI": {"slipway://h/" + name}, "Expected-SHA256": {object.Sum([]byte(name)).String()}}})
		}
		repo.Publish(files)
		folder := testrepo.Must(pin.Open(session.Options{Repo: repo.Config, StateDir: t.TempDir(), HTTPClient: repo.HTTPClient}, pinlist.Apt, ""))
		install := testrepo.Must(newPinSearch(folder, "", t.TempDir()+"/pin", testrepo.Must(folder.List(t.Context(), folder.Newest(session.Needs{})))))
		m := &aptMethod{out: io.Discard, pins: map[string]aptPin{"h": {folder: folder, search: install}}}
		defer m.close()

		testrepo.Must(0, m.answer(t.Context(), requests[0], requests))
		before := repo.Origin.Requests("/")
		for i, request := range requests {
			testrepo.Must(0, m.answer(t.Context(), request, requests[i:]))
		}
		if more := repo.Origin.Requests("/") - before; more > 0 {
			t.Errorf("the packages after the first took %d more requests", more)
		}
	})
}
