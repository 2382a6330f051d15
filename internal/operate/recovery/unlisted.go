package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/operate/recovery/plan"
)

// A mirror list proves nothing about the mirrors that it lacks. It travels far slower than
// versions do, and leaves out those that are stopped, private or failing a check. Grants travel
// with the versions, so they say which mirrors there are, and a list only says where.

var errUnlisted = errors.New("it has a key, but no list that was found has its address: name it with --mirror URL")

// unlistedMirrors returns the mirrors that have keys, and that the survey could not even ask.
func (s *survey) unlistedMirrors(ctx context.Context, log plan.Log) (mirrors []plan.Server) {
	unlisted := log.GrantedMirrors(slices.Collect(maps.Values(s.accounts)))
	var unnamed []*server
	for _, server := range s.all() {
		for name := range server.listedAs {
			delete(unlisted, name)
		}
		if len(server.listedAs) == 0 && server.address == "" && server.answered() {
			unnamed = append(unnamed, server)
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	eachOf(unnamed, func(server *server) {
		if status, err := patiently(ctx, server.Status); err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(unlisted, status.Name)
		}
	})
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		mirrors = append(mirrors, plan.Server{Name: name, Err: errUnlisted})
	}
	return mirrors
}
