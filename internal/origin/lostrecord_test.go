package origin_test

import (
	"net/http"
	"testing"
	"time"
)

func TestANodeJoinsThreeThatAllHaveADamagedRecord(t *testing.T) {
	withShortRetention(t, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		c.Publish(files{"f": "two"})
		time.Sleep(time.Minute)
		for _, n := range c.Nodes {
			rot(t, n, string(topOfRecord(t, n).Data))
		}
		for _, n := range c.Nodes {
			n.Start()
		}
		added := c.AddMember()
		time.Sleep(time.Minute)
		if status, _ := get(added.URL + "/v/2/f"); status != http.StatusOK {
			t.Errorf("the new node answers %d", status)
		}
	})
}
