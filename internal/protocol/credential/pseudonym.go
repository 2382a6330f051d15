package credential

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
)

// Pseudonym returns a name for one purpose that stays the same with this key, and that nobody can guess without it.
func (c *Credential) Pseudonym(purpose string) string {
	mac := hmac.New(sha256.New, c.secret.Seed())
	mac.Write([]byte(purpose))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}
