package mirror

import (
	"cmp"
	"context"
	"reflect"
	"time"

	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/serve/host"
	"github.com/harborline/slipway/internal/serve/quota"
)

// defaultDrain leaves a stop within the 10 s that container runtimes allow.
const defaultDrain = 5 * time.Second

func (c Config) tuning() serve.Tuning {
	return serve.Tuning{UploadLimit: c.UploadLimit, Drain: cmp.Or(time.Duration(c.Drain), defaultDrain)}
}

// Reload gives a serving mirror new limits. The outcome is logged.
func (m *Mirror) Reload(ctx context.Context, c Config) {
	select {
	case m.reloads <- c:
	case <-ctx.Done():
	}
}

func (m *Mirror) applyReloads(ctx context.Context) {
	for {
		select {
		case c := <-m.reloads:
			if err := m.reload(c); err != nil {
				m.log.Warn("the settings were not reloaded", "cause", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

// reload changes nothing if it fails.
func (m *Mirror) reload(c Config) error {
	if err := c.Validate(); err != nil {
		return err
	}
	m.server.Tune(c.tuning())
	m.sources.transport.SetLimit(c.DownloadLimit)
	m.sources.pool.SetLimit(c.DownloadLimit)
	m.sources.tagPool.SetLimit(c.DownloadLimit)
	m.store.SetDiskLimit(c.DiskLimit)
	m.store.SetKeepFree(c.KeepFree)
	m.meter.SetLimit(c.MonthlyLimit)
	m.hours.Store(&c.SyncHours)
	m.reviewQuota()
	m.log.Info("reloaded the limits and any certificate")
	if !reflect.DeepEqual(c.fixed(), m.config.fixed()) {
		m.log.Warn("other settings have changed too, and take a restart")
	}
	return nil
}

// fixed returns the settings that a reload leaves alone.
func (c Config) fixed() Config {
	c.UploadLimit, c.DownloadLimit, c.DiskLimit, c.Drain = 0, 0, 0, 0
	c.Ports = host.Ports{}
	c.KeepFree, c.MonthlyLimit, c.SyncHours = 0, 0, quota.Hours{}
	return c
}
