package scan

// These tests are here, and not beside the recipe, because the fault shows only in a program that links this package.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"
)

func keysToldOf(message string) (keys [][]byte) {
	node := &fakeNode{}
	scanWith(configFor(node), message)
	for _, key := range node.told.Keys {
		keys = append(keys, key.Fingerprint)
	}
	return keys
}

func inCharset(t *testing.T, charset, text string) string {
	encoding, err := htmlindex.Get(charset)
	if err != nil {
		t.Fatal(err)
	}
	body, err := encoding.NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return "Content-Type: text/plain; charset=" + charset + "\r\n\r\n" + body
}

func TestTheMilterGivesTheKeysOfTheTestVectors(t *testing.T) {
	const dir = "../fingerprint/testdata/vectors/"
	vectors, err := os.ReadFile(dir + "keys.txt")
	files, _ := filepath.Glob(dir + "*.eml")
	if err != nil || len(files) == 0 {
		t.Fatal(files, err)
	}
	for _, file := range files {
		raw, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprintf("%s unsigned %x", filepath.Base(file), keysToldOf(string(raw))); !strings.Contains(string(vectors), got+"\n") {
			t.Errorf("keys.txt does not have: %s", got)
		}
	}
}

func TestKeysDoNotDependOnTheCharacterSet(t *testing.T) {
	for charset, text := range map[string]string{
		"iso-2022-jp":  "お客様のアカウントで不正なログインが検出されました。至急こちらのページから本人確認を完了してください。",
		"gbk":          "尊敬的客户，本店所有手表今天全部一折出售，免费送货上门，欢迎立即订购。",
		"windows-1251": "Уважаемый клиент, только сегодня все часы нашего склада продаются почти даром, доставка бесплатная.",
		"iso-8859-1":   "Profitez de réductions spéciales: télévisions, réfrigérateurs, vêtements légers, livraison gratuite à domicile.",
	} {
		want, got := keysToldOf(inCharset(t, "utf-8", text)), keysToldOf(inCharset(t, charset, text))
		if len(want) == 0 || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: the keys are %.4x, and in UTF-8 %.4x", charset, got, want)
		}
	}
}

func TestNoKeyDependsOnADigit(t *testing.T) {
	different := map[string]bool{}
	for i := range 100 {
		text := fmt.Sprintf("Your verification code is %06d. Never share this number with anybody.", i*7919)
		different[fmt.Sprintf("%x", keysToldOf(inCharset(t, "utf-16le", text)))] = true
	}
	if len(different) != 1 {
		t.Errorf("100 one-time codes in one text give %d different sets of keys", len(different))
	}
}
