package chaos

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/internal/base/delay"
)

// viewsFile has the leader's view of the mirrors, each second. It isn't judged, but may explain a stall.
const viewsFile = "fleet.jsonl"

func (r *run) keepViews(ctx context.Context) {
	file, err := os.Create(filepath.Join(r.Out, viewsFile))
	if err != nil {
		r.recorder.Incident("%v", err)
		return
	}
	defer file.Close()
	client := &http.Client{Timeout: time.Second}
	for i := 0; delay.For(ctx, time.Second); i++ {
		node := r.nodes[i%len(r.recorder.Origins)]
		if view, err := cluster.Get(ctx, client, node.URL+"/fleet"); err == nil {
			fmt.Fprintf(file, "{\"at\":%d,\"view\":%s}\n", r.recorder.Now(), bytes.Join(bytes.Split(view, []byte("\n")), nil))
		}
	}
}
