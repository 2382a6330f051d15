package mirror

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/testnet"
)

func TestALinkCarriesAtLeastWhatArrivesWhileItIsProbed(t *testing.T) {
	silence := errors.New("no server answered")
	for name, c := range map[string]struct {
		arriving    float64 // bytes a second
		took        time.Duration
		read, want  fleet.Link
		err, wanted error
	}{
		"too full to probe": {125e3, greetTimeout, fleet.Link{}, fleet.Link{Down: 125e3, Up: 62500}, silence, nil},
		"crowded out":       {125e3, time.Second, fleet.Link{Down: 50e3, Up: 40e3}, fleet.Link{Down: 125e3, Up: 40e3}, nil, nil},
		"with room":         {125e3, time.Second, fleet.Link{Down: 9e6, Up: 4e6}, fleet.Link{Down: 9e6, Up: 4e6}, nil, nil},
		"idle and cut off":  {0, greetTimeout, fleet.Link{}, fleet.Link{}, silence, silence},
		"refused at once":   {125e3, time.Second, fleet.Link{}, fleet.Link{}, silence, silence},
	} {
		testnet.Bubble(t, func(t *testing.T) {
			start := time.Now()
			m := meter{received: func() uint64 { return uint64(c.arriving * time.Since(start).Seconds()) }}
			link, err := m.beside(t.Context(), func(context.Context) (fleet.Link, error) {
				time.Sleep(c.took)
				return c.read, c.err
			})
			if !errors.Is(err, c.wanted) || err == nil && link != c.want {
				t.Errorf("%s: got %+v, %v", name, link, err)
			}
		})
	}
}
