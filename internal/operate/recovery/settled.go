package recovery

import (
	"encoding/json"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
)

// settledKey holds [plan.Evidence.Settled] in the store's metadata. With it, the rerun of an interrupted
// recovery can tell the versions that the first run dealt with from any that the old origin has made since.
const settledKey = "recovery-settled"

// saveSettled notes the known roots that a recovery's key lists withdraw.
func (r *run) saveSettled(e plan.Evidence, chain *trust.Chain) error {
	roots := slices.Concat(e.Roots, e.Log.Ends[len(e.Log.Ends)-1].Roots)
	for _, s := range e.Sightings {
		if root, err := trust.ParseRoot(s.Note); err == nil {
			roots = append(roots, root)
		}
	}
	settled := map[object.ID]bool{}
	for _, root := range roots {
		if _, err := chain.OpenRoot(root.Note); err != nil {
			settled[root.ID()] = true
		}
	}
	data, err := json.Marshal(settled)
	if err != nil {
		return err
	}
	return r.folder.Store.SetMeta(settledKey, data)
}

func (r *run) readSettled() (settled map[object.ID]bool, _ error) {
	data, err := r.folder.Store.Meta(settledKey)
	if len(data) == 0 {
		return nil, err
	}
	err = json.Unmarshal(data, &settled)
	return settled, err
}
