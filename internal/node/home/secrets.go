package home

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/plaintext"
)

// maxSmallFile is the most bytes in a key, a secret or node.toml.
const maxSmallFile = 64 << 10

// Types of PEM block.
const (
	keyBlock    = "PRIVATE KEY"
	ticketBlock = "TALLYFOLD TICKET SECRET"
)

// ReadKeys reads the private keys in dir, of which there must be at least one.
func ReadKeys(dir string) ([]*sig.PrivateKey, error) {
	keys, err := loadAll(filepath.Join(dir, "keys"), ".key", decodeKey)
	if err == nil && len(keys) == 0 {
		err = fmt.Errorf("%s has no key; make one with `tallyfold keygen --dir %[1]s`", dir)
	}
	return keys, err
}

// HasKey says whether dir has a key's file, sound or not. What an interrupted write has left is none.
func HasKey(dir string) bool {
	names, err := disk.Names(filepath.Join(dir, "keys"), ".key")
	return err != nil || len(names) > 0
}

// KeyPath returns where dir keeps the private half of key.
func KeyPath(dir string, key sig.PublicKey) string {
	return filepath.Join(dir, "keys", fmt.Sprintf("%.16s.key", key))
}

// WriteKey adds a private key to dir, in PKCS #8 as OpenSSL writes it.
func WriteKey(dir string, key *sig.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key.Std())
	if err != nil {
		return err
	}
	return disk.Write(KeyPath(dir, key.Public()), pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der}), disk.Secret)
}

// TicketSecretPath returns where a source's folder keeps the secret that all sources share.
func TicketSecretPath(dir string) string { return filepath.Join(dir, "ticket.secret") }

// ReadTicketSecret reads the ticket secret of the source in dir.
func ReadTicketSecret(dir string) ([32]byte, error) { return LoadTicketSecret(TicketSecretPath(dir)) }

// LoadTicketSecret reads a ticket secret from a file of any name.
func LoadTicketSecret(path string) ([32]byte, error) {
	return disk.Load(path, maxSmallFile, decodeTicketSecret)
}

// WriteTicketSecret gives the source in dir its ticket secret.
func WriteTicketSecret(dir string, secret [32]byte) error {
	return disk.Write(TicketSecretPath(dir), pem.EncodeToMemory(&pem.Block{Type: ticketBlock, Bytes: secret[:]}), disk.Secret)
}

func decodeKey(data []byte) (*sig.PrivateKey, error) {
	der, err := decodePEM(data, keyBlock)
	if err != nil {
		return nil, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(ed25519.PrivateKey)
	if err != nil || !ok {
		return nil, errors.New("not an Ed25519 key in PKCS #8")
	}
	return sig.FromSeed([32]byte(key.Seed())), nil
}

func decodeTicketSecret(data []byte) (secret [32]byte, err error) {
	contents, err := decodePEM(data, ticketBlock)
	if err != nil {
		return secret, err
	}
	if len(contents) != len(secret) {
		return secret, fmt.Errorf("a ticket secret has %d bytes, not %d", len(secret), len(contents))
	}
	return [32]byte(contents), nil
}

func decodePEM(data []byte, blockType string) ([]byte, error) {
	block, _ := pem.Decode(plaintext.Decode(data))
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("not a PEM block of type %s", blockType)
	}
	return block.Bytes, nil
}

// loadAll decodes, in order of name, each file in dir with this extension.
func loadAll[T any](dir, extension string, decode func([]byte) (T, error)) ([]T, error) {
	names, err := disk.Names(dir, extension)
	if err != nil {
		return nil, err
	}
	var all []T
	for _, name := range names {
		value, err := disk.Load(filepath.Join(dir, name), maxSmallFile, decode)
		if err != nil {
			return nil, err
		}
		all = append(all, value)
	}
	return all, nil
}
