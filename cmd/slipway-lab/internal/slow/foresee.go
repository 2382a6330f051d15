package slow

import (
	"bytes"
	"net/http"
	"sync"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/standin"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// watchReplacements follows a churn of small changes. It returns a count of the
// waste that no mirror could foresee, up to a version: the stored bytes of
// version 1 that m already held when a publish replaced them. Until then nothing
// tells those files from the rest. Whatever m fetches of them afterwards, and any
// later content that is replaced again, it had reason to leave.
func (s *stage) watchReplacements(m *server) (unforeseen func(upTo uint64) uint64) {
	original := map[string]standin.File{}
	for file := range s.state(1).Tree().All() {
		original[file.Path] = file
	}
	var totals sync.Map // by version
	s.beside(func() {
		for version, total := uint64(1), uint64(0); ; version++ {
			totals.Store(version, total)
			sizes := map[object.ID]int{}
			for _, changed := range s.state(version).Next(standin.Small).Payload {
				_, err := manifest.BuildFile(bytes.NewReader(original[changed.Path].Bytes()), func(o object.Object) error {
					sizes[o.ID] = len(o.Compress().Data)
					return nil
				})
				s.must(err)
				delete(original, changed.Path)
			}
			s.until("the next publish", func() bool { return s.head() > version })
			for id, size := range sizes {
				if m.holds(id) {
					total += uint64(size)
				}
			}
		}
	})
	return func(upTo uint64) uint64 {
		var total any
		s.until("the count of what was replaced", func() (counted bool) { total, counted = totals.Load(upTo); return counted })
		return total.(uint64)
	}
}

// holds waits for the server to say whether it has an object.
func (m *server) holds(id object.ID) (held bool) {
	request, err := http.NewRequestWithContext(m.stage.ctx, http.MethodHead, m.URL+wire.PathObject+id.String(), nil)
	m.stage.must(err)
	m.stage.until(m.Name+" to answer", func() bool {
		response, err := m.http.Do(request)
		if err == nil {
			held = response.StatusCode == http.StatusOK
			response.Body.Close()
		}
		return err == nil
	})
	return held
}
