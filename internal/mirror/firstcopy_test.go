package mirror

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

func TestAMirrorRestartedInItsFirstCopyGivesNoObjectBeforeItHasAskedForOrders(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c, bad := u.config(), []byte("backdoor")
		u.publish(files{"bad": bad})
		stopped := must(Open(c, logTo(t)))
		check(t, stopped.store.Put(object.New(bad)))
		check(t, stopped.Close())
		u.order(bad)
		u.delay(time.Second)
		start(t, c).expect("/objects/"+object.Sum(bad).String(), http.StatusUnavailableForLegalReasons, nil)
	})
}
