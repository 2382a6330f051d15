package mirror

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

func TestARestartedMirrorGivesNoObjectBeforeItHasAskedForOrders(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c, bad := u.config(), []byte("backdoor")
		m := start(t, c)
		m.await(u.publish(files{"bad": bad}))
		m.stop()
		u.order(bad)
		u.delay(time.Second)
		start(t, c).expect("/objects/"+object.Sum(bad).String(), http.StatusUnavailableForLegalReasons, nil)
	})
}
