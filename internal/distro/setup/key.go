package setup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

const maxKeySize = 1 << 20

// Packet types, from RFC 9580.
const (
	secretKeyPacket    = 5
	publicKeyPacket    = 6
	secretSubkeyPacket = 7
)

var errNoKey = errors.New(`it holds no OpenPGP public key; "gpg --export" writes one`)

// A signingKey is one or more OpenPGP public keys. The zero value is none.
type signingKey struct {
	// armored has a block for each key, since older releases of rpm read no more from one.
	armored      string
	fingerprints []string
	certificates [][]byte
}

// ReadCertificates returns each public key of a file, with the packets that follow it, in binary form.
func ReadCertificates(path string) ([][]byte, error) {
	key, err := loadKey(path)
	return key.certificates, err
}

func loadKey(path string) (signingKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return signingKey{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxKeySize+1))
	if err != nil {
		return signingKey{}, err
	}
	return parseKey(data)
}

// parseKey takes keys in binary or armored form. It refuses secret ones, since
// the result is written for all to read.
func parseKey(data []byte) (signingKey, error) {
	if len(data) > maxKeySize {
		return signingKey{}, errors.New("it is larger than 1 MiB")
	}
	data, err := dearmor(data)
	if err != nil {
		return signingKey{}, err
	}
	var key signingKey
	var certificates []*bytes.Buffer // each is a key with the packets that follow it
	for packets := packet.NewOpaqueReader(bytes.NewReader(data)); ; {
		next, err := packets.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return signingKey{}, fmt.Errorf("it is damaged: %w", err)
		}
		switch next.Tag {
		case secretKeyPacket, secretSubkeyPacket:
			return signingKey{}, errors.New(`it holds a secret key; "gpg --export" writes the public one`)
		case publicKeyPacket:
			fingerprint, err := fingerprintOf(next)
			if err != nil {
				return signingKey{}, err
			}
			key.fingerprints = append(key.fingerprints, fingerprint)
			certificates = append(certificates, new(bytes.Buffer))
		}
		if len(certificates) == 0 {
			return signingKey{}, errNoKey
		}
		if err := next.Serialize(certificates[len(certificates)-1]); err != nil {
			return signingKey{}, err
		}
	}
	if len(certificates) == 0 {
		return signingKey{}, errNoKey
	}
	for _, certificate := range certificates {
		key.certificates = append(key.certificates, certificate.Bytes())
	}
	key.armored, err = enarmor(certificates)
	return key, err
}

func fingerprintOf(key *packet.OpaquePacket) (string, error) {
	parsed, err := key.Parse()
	if err != nil {
		return "", fmt.Errorf("it holds a key that can't be read: %w", err)
	}
	public, ok := parsed.(*packet.PublicKey)
	if !ok {
		return "", errNoKey
	}
	return fmt.Sprintf("%X", public.Fingerprint), nil
}

// dearmor returns the packets of all the armored blocks in data, or data if it is binary.
func dearmor(data []byte) (packets []byte, err error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if len(data) > 0 && data[0]&0x80 != 0 { // as every packet begins
		return data, nil
	}
	const begin = "-----BEGIN PGP"
	for _, text := range strings.Split(string(data), begin)[1:] {
		block, err := armor.Decode(strings.NewReader(begin + text))
		if err != nil {
			return nil, fmt.Errorf("it is damaged: %w", err)
		}
		body, err := io.ReadAll(block.Body)
		if err != nil {
			return nil, fmt.Errorf("it is damaged: %w", err)
		}
		packets = append(packets, body...)
	}
	return packets, nil
}

func enarmor(certificates []*bytes.Buffer) (string, error) {
	var text strings.Builder
	for _, certificate := range certificates {
		block, err := armor.Encode(&text, "PGP PUBLIC KEY BLOCK", map[string]string{"Comment": marker})
		if err != nil {
			return "", err
		}
		if _, err := certificate.WriteTo(block); err != nil {
			return "", err
		}
		if err := block.Close(); err != nil {
			return "", err
		}
		text.WriteByte('\n')
	}
	return text.String(), nil
}
