package control

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/credential"
)

// Asking a far node who leads takes three round trips. So followers keep giving the leader their
// answer, signed, and the leader shows those with each [Ticket].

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

// endorsed returns a leader's confirmation, if it and those who have endorsed it are half of the client's origins.
// Each must have a credential of its own.
func (c *Client) endorsed(leader string, statements []credential.Statement) *confirmation {
	origins := *c.origins.Load()
	id := c.idOf(leader)
	named := votes{leader: {id: id}}
	signers := []string{id}
	for _, statement := range statements {
		if named.count(origins) != nil {
			break
		}
		signer, err := statement.Verify(c.http.TLSClientConfig)
		if err != nil {
			continue
		}
		var e Endorsement
		if json.Unmarshal([]byte(statement.Text), &e) != nil {
			continue
		}
		if e.Leader == id && time.Since(e.Time).Abs() < endorsementLife && !slices.Contains(signers, signer.Name) {
			signers = append(signers, signer.Name)
			named[e.From] = confirmation{id: id}
		}
	}
	return named.count(origins)
}
