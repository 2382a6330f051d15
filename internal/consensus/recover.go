package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/harborline/slipway/internal/consensus/replica"
	"github.com/harborline/slipway/internal/fail"
)

// Recover turns the stopped node's log in cfg.Dir into the start of a new
// cluster, cfg.Cluster, of cfg.Members. The others must start empty. Every entry
// in the log counts as committed, and sm is left with all of them applied. Then
// last, if not nil, is called, and the entry that it returns is applied too.
// The log is replaced in one step, at the end.
func Recover(cfg Config, sm StateMachine, last func() ([]byte, error)) (err error) {
	if err := cfg.check(); err != nil {
		return err
	}
	log, contents, err := openLog(cfg, cmp.Or(cfg.Logger, slog.Default()))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.close()) }()
	if contents.owner == log.owner {
		return fail.As(fail.ErrUsage, "%s already belongs to cluster %q: a recovered cluster needs a new name", log.path, cfg.Cluster)
	}
	image, err := replica.Refound(contents.image, cfg.Members, sm, last)
	if err != nil {
		return fmt.Errorf("recover %s: %w", log.path, err)
	}
	return log.replace(image)
}
