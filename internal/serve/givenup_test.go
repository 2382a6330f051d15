package serve

import (
	"testing"

	"github.com/harborline/slipway/internal/trust"
)

func TestAVersionThatARecoveryGaveUpIsNotServed(t *testing.T) {
	s := newSite(t, withAliases("/debian=/"))
	good := s.publish(files{"a": "good"})
	s.publish(files{"a": "evil", "bad": "backdoor"})
	s.wantBody(s.do("/debian/a"), 200, "evil") // which begins a visit

	s.signer = newSigner()
	check(s.board.PostKeyList(must(s.root.SignKeyList(s.board.Chain().Latest().Recover(s.signer.Public(), good.Version)))))
	s.head = good
	s.head.Version = trust.EpochSize
	s.publish(files{"b": "new"})

	s.want(s.do("/debian/bad"), 404)
	s.want(s.fresh("/debian/bad"), 404)
	s.want(s.do("/v/2/bad"), 410)
	s.want(s.do("/roots/2"), 410)
	s.wantBody(s.do("/v/1/a"), 200, "good")
	s.want(s.fresh("/debian/a", "Range: bytes=2-"), 412)
}
