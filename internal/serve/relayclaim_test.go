package serve

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/uplink"
)

func TestOnlyAMirrorsPassCounts(t *testing.T) {
	s, admin := newSite(t), must(credential.NewAuthority())
	draft := (*checkpoint.Checkpoint)(nil).Next()
	draft.GroupGrants()
	granted := func(role credential.Role, state checkpoint.GrantState, ttl uint32) *credential.Credential {
		key := must(admin.Issue(role, "name"))
		draft.SetGrant(checkpoint.Grant{Key: checkpoint.HashKey(key.Key), Name: key.Name, Role: string(role), State: state, TTL: ttl})
		return key
	}
	const day = 24 * time.Hour
	now, mirror := time.Now(), granted(credential.Mirror, checkpoint.InForce, 0)
	forged := mirror.Pass(now)
	forged[len(forged)/2] ^= 1
	passes := map[string]struct {
		pass  string
		ahead bool
	}{
		"a mirror's":             {mirror.Pass(now).String(), true},
		"from a fast clock":      {mirror.Pass(now.Add(day / 2)).String(), true},
		"of a key that will end": {granted(credential.Mirror, checkpoint.InForce, 3600).Pass(now).String(), true},
		"none":                   {},
		"nonsense":               {pass: "a pass"},
		"forged":                 {pass: forged.String()},
		"old":                    {pass: mirror.Pass(now.Add(-3 * day)).String()},
		"revoked":                {pass: granted(credential.Mirror, checkpoint.Revoked, 0).Pass(now).String()},
		"a publisher's":          {pass: granted(credential.Publisher, checkpoint.InForce, 0).Pass(now).String()},
		"never granted":          {pass: must(admin.Issue(credential.Mirror, "name")).Pass(now).String()},
	}
	check(s.board.AdoptCheckpoint(must(draft.Sign(s.board.Chain(), s.signer))))

	for name, c := range passes {
		for path, class := range map[string]uplink.Class{wire.PathObjects + "?relay": uplink.Relaying, wire.PathWatermark: uplink.Announcing} {
			if !c.ahead {
				class = uplink.Unproven
			}
			before := s.server.port.Link.SentAs(class)
			r := must(http.NewRequestWithContext(t.Context(), http.MethodPost, s.url+path, http.NoBody))
			r.Header.Set(wire.HeaderPass, c.pass)
			r.Close = true
			response, err := plainClient.Do(r)
			check(err)
			check(response.Body.Close())
			for deadline := time.Now().Add(time.Minute); s.server.port.Open() > 0 && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond) // bytes are counted after they are sent
			}
			if s.server.port.Link.SentAs(class) == before {
				t.Errorf("%s: %s wasn't sent in class %d", name, path, class)
			}
		}
	}
}
