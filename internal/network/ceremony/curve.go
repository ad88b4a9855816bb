package ceremony

import (
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/drand/kyber"
	"github.com/drand/kyber/group/mod"
	"github.com/drand/kyber/util/random"
	"github.com/drand/kyber/xof/blake2xb"
)

// g2 presents the beacon's curve library to kyber. A ceremony is nearly all
// multiplications by keepers' small indices, for which kyber's own BLS12-381 takes
// as long as for a secret scalar (journal/beacon.md).
type g2 struct{}

var order = fr.Modulus()

func (g2) String() string              { return "bls12-381.G2" }
func (g2) ScalarLen() int              { return fr.Bytes }
func (g2) Scalar() kyber.Scalar        { return mod.NewInt64(0, order) }
func (g2) PointLen() int               { return bls.SizeOfG2AffineCompressed }
func (g2) Point() kyber.Point          { return new(point).Null() }
func (g2) Hash() hash.Hash             { return sha256.New() }
func (g2) XOF(seed []byte) kyber.XOF   { return blake2xb.New(seed) }
func (g2) RandomStream() cipher.Stream { return random.New() }

type point struct{ jac bls.G2Jac }

func jac(p kyber.Point) *bls.G2Jac { return &p.(*point).jac }

func (p *point) Equal(q kyber.Point) bool         { return p.jac.Equal(jac(q)) }
func (p *point) Set(q kyber.Point) kyber.Point    { p.jac = *jac(q); return p }
func (p *point) Clone() kyber.Point               { return &point{p.jac} }
func (p *point) Null() kyber.Point                { p.jac.FromAffine(new(bls.G2Affine)); return p }
func (p *point) Base() kyber.Point                { _, p.jac, _, _ = bls.Generators(); return p }
func (p *point) Neg(q kyber.Point) kyber.Point    { p.jac.Neg(jac(q)); return p }
func (p *point) Sub(a, b kyber.Point) kyber.Point { return p.Add(a, new(point).Neg(b)) }

func (p *point) Add(a, b kyber.Point) kyber.Point {
	sum := *jac(a)
	p.jac = *sum.AddAssign(jac(b))
	return p
}

func (p *point) Mul(s kyber.Scalar, q kyber.Point) kyber.Point {
	if q == nil {
		q = new(point).Base()
	}
	p.jac = *new(bls.G2Jac).ScalarMultiplication(jac(q), &s.(*mod.Int).V)
	return p
}

func (p *point) Pick(rand cipher.Stream) kyber.Point { return p.Mul(g2{}.Scalar().Pick(rand), nil) }

// Key generation embeds no data in points.
func (p *point) EmbedLen() int                                  { return 0 }
func (p *point) Embed(_ []byte, rand cipher.Stream) kyber.Point { return p.Pick(rand) }
func (p *point) Data() ([]byte, error)                          { return nil, nil }

func (p *point) String() string   { return p.jac.String() }
func (p *point) MarshalSize() int { return bls.SizeOfG2AffineCompressed }

func (p *point) MarshalBinary() ([]byte, error) {
	data := new(bls.G2Affine).FromJacobian(&p.jac).Bytes()
	return data[:], nil
}

// UnmarshalBinary refuses points outside the subgroup.
func (p *point) UnmarshalBinary(data []byte) error {
	if len(data) != p.MarshalSize() {
		return fmt.Errorf("a point has %d bytes, not %d", p.MarshalSize(), len(data))
	}
	var affine bls.G2Affine
	_, err := affine.SetBytes(data)
	p.jac.FromAffine(&affine)
	return err
}

func (p *point) MarshalTo(w io.Writer) (int, error) { return w.Write(marshal(p)) }

func (p *point) UnmarshalFrom(r io.Reader) (int, error) {
	data := make([]byte, p.MarshalSize())
	if n, err := io.ReadFull(r, data); err != nil {
		return n, err
	}
	return len(data), p.UnmarshalBinary(data)
}
