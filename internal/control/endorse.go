package control

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http/httptrace"
	"time"

	"github.com/harborline/slipway/internal/credential"
)

// Asking a far node who leads takes three round trips. So followers keep giving the leader their
// answer, signed, and the leader shows those with each [Ticket]. A removed node's credential can sign one too,
// so it counts only once its signer has answered a handshake at a listed address. That takes two round trips, beside the commit.

// endorsementLife allows for the difference between two clocks. Past it a client asks the nodes itself.
const endorsementLife = 10 * time.Second

// An Endorsement is a follower's word on who leads.
type Endorsement struct {
	Leader string    `json:"leader"` // its ID
	From   string    `json:"from"`   // the follower's public HOST:PORT
	Time   time.Time `json:"time"`
}

// Sign returns the endorsement as a ticket carries it.
func (e Endorsement) Sign(key *credential.Credential) (credential.Statement, error) {
	text, err := json.Marshal(e)
	return key.Sign(string(text)), err
}

// endorsements are those of one leader, by their signers' names.
type endorsements map[string]Endorsement

// openEndorsements returns the recent ones that other nodes have signed for the node at an address.
func (c *Client) openEndorsements(leader string, statements []credential.Statement) endorsements {
	id := c.idOf(leader)
	opened := endorsements{}
	for _, statement := range statements {
		signer, err := statement.Verify(c.http.TLSClientConfig)
		if err != nil {
			continue
		}
		var e Endorsement
		if json.Unmarshal([]byte(statement.Text), &e) != nil {
			continue
		}
		if e.Leader == id && signer.Name != id && time.Since(e.Time).Abs() < endorsementLife {
			opened[signer.Name] = e
		}
	}
	return opened
}

// predict returns the confirmation that a poll will give if each signer is where it says, or nil.
func (all endorsements) predict(leader string, origins []string) *confirmation {
	named := votes{}
	for _, e := range all {
		named[leader] = confirmation{id: e.Leader}
		named[e.From] = confirmation{id: e.Leader}
	}
	return named.count(origins)
}

// onHandshake returns a context whose call casts a node's vote as soon as that node proves to be a signer.
func (all endorsements) onHandshake(ctx context.Context, cast func(confirmation)) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn, secure := got.Conn.(*tls.Conn)
		if !secure {
			return
		}
		if e, signed := all[credential.Peer(conn.ConnectionState()).Name]; signed && time.Since(e.Time) < endorsementLife {
			cast(confirmation{id: e.Leader})
		}
	}})
}
