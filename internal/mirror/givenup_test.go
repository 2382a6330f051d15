package mirror

import (
	"slices"
	"testing"
	"time"
)

func TestAVersionThatWasGivenUpDoesNotComeBackWhenEarlierOnesExpire(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = time.Second
		m := start(t, u.config())
		m.await(u.publish(files{"a": {1}}))
		good := u.head
		u.retention = 3 * time.Second
		m.await(u.publish(files{"bad": {2}}))
		u.retention = time.Hour
		m.await(u.publish(files{"a": {3}}))
		u.rotate()

		u.head = good
		u.online = newSigner(t, "online")
		check(t, u.board.PostKeyList(must(u.offline.SignKeyList(u.board.Chain().Latest().Recover(u.online.Public(), good.Version)))))
		m.await(u.publish(files{"b": {4}}))
		m.expect("/v/3/bad", 410, nil)

		eventually(t, "the expiry", func() bool { return !slices.Contains(m.store.VersionNumbers(), 2) })
		m.await(u.publish(files{"b": {5}}))
		m.expect("/v/3/bad", 409, nil)
	})
}
