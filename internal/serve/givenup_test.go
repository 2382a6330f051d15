package serve

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/trust"
)

func (s *site) changeKey(change func(trust.KeyList, string, uint64) trust.KeyList) {
	s.signer = newSigner()
	check(s.board.PostKeyList(must(s.root.SignKeyList(change(s.board.Chain().Latest(), s.signer.Public(), s.head.Version)))))
}

func (s *site) recoverUpTo(last trust.SignedRoot) {
	s.head = last
	s.changeKey(trust.KeyList.Recover)
	s.publish(files{"b": "new"})
}

func TestAVersionThatARecoveryGaveUpIsNotServed(t *testing.T) {
	s := newSite(t, withAliases("/debian=/"))
	good := s.publish(files{"a": "good"})
	s.publish(files{"a": "evil", "bad": "backdoor"})
	s.wantBody(s.do("/debian/a"), 200, "evil") // which begins a visit

	s.recoverUpTo(good)

	s.want(s.do("/debian/bad"), 404)
	s.want(s.fresh("/debian/bad"), 404)
	s.want(s.do("/v/2/bad"), 410)
	s.want(s.do("/roots/2"), 410)
	s.wantBody(s.do("/v/1/a"), 200, "good")
	s.want(s.fresh("/debian/a", "Range: bytes=2-"), 412)
}

// giveUpAfterARotation gives up versions 3 and 4.
func giveUpAfterARotation(t *testing.T) *site {
	s := newSite(t, withAliases("/debian=/"))
	s.publish(files{"a": "first"})
	good := s.publish(files{"a": "good"})
	s.publish(files{"bad": "backdoor"})
	s.publish(files{"a": "evil"})
	s.changeKey(trust.KeyList.Rotate)
	s.recoverUpTo(good)
	return s
}

func TestAVersionThatWasGivenUpAfterARotationIsNotServed(t *testing.T) {
	for name, lacked := range map[string]uint64{"an earlier one": 1, "the last good one": 2, "the first bad one": 3} {
		t.Run("lacking "+name, func(t *testing.T) {
			s := giveUpAfterARotation(t)
			check(s.store.Drop(lacked))
			s.want(s.do("/v/4/bad"), 410)
			s.want(s.do("/debian/bad"), 404)
			if lacked != 2 {
				s.wantBody(s.do("/v/2/a"), 200, "good")
			}
		})
	}
}

func TestKnownAMirrorThatLacksTheRecoveredVersionServesNoneGivenUpAfterARotation(t *testing.T) {
	s := giveUpAfterARotation(t)
	recovered := s.head.Version
	s.publish(files{"b": "newer"})
	check(s.store.Drop(recovered))
	var fault error
	if s.do("/v/4/bad").code != 410 {
		fault = errors.New("it is served")
	}
	testbug.Known(t, "new-given-up-version-served", fault)
}
