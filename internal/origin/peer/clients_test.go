package peer

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"

	"github.com/harborline/slipway/internal/wire"
)

func TestAMemberIsAskedThoughItsAddressIsNarrowerThanTheOthers(t *testing.T) {
	errDialed := errors.New("dialed")
	dial := func(context.Context, string, string) (net.Conn, error) { return nil, errDialed }
	client := NewClients(1, nil, dial, slog.New(slog.DiscardHandler)).Public([]string{"http://203.0.113.1:7000", "http://10.9.0.2:7000"})
	for url, want := range map[string]error{"http://10.9.0.2:7000": errDialed, "http://10.9.0.2:80": wire.ErrBadAddress} {
		if _, err := wire.NewClient(url, client).KeyList(t.Context(), 2); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", url, err, want)
		}
	}
}
