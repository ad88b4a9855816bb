// Package planted shows that the checker can fail. Its test builds a node with
// each bug of testdata/bugs.toml, plays a short trace on a network of such
// nodes, and demands a violation of the promise that the bug breaks. Each
// bug of testdata/hardships.toml must likewise fail one of the simulator's tests.
//
// The bugs are planted at build time, with go build -overlay, so the tallyfold
// program holds no fault code.
package planted
