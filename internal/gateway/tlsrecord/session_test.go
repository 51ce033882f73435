package tlsrecord

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// These are inner plaintexts.
const (
	dataRecord      = "data\x17"
	keyUpdate       = keyUpdateHeader + "\x00\x16"
	requestedUpdate = keyUpdateHeader + "\x01\x16"
	// nextKey is not a record: it makes the client update its key.
	nextKey = ""
)

func (p *referencePair) encryptScript(script []string) (input []byte) {
	for _, inner := range script {
		if inner == nextKey {
			p.clientKey.advanceGeneration()
		} else {
			input = append(input, p.encryptRecord(inner)...)
		}
	}
	return input
}

func requireSameOutput(t *testing.T, p *referencePair, output []byte) {
	t.Helper()
	if expected := p.output.Bytes(); !bytes.Equal(output, expected) {
		t.Fatalf("Session wrote %d bytes, %.40x; crypto/tls wrote %d, %.40x", len(output), output, len(expected), expected)
	}
	p.output.Reset()
}

func TestOutputEqualsThatOfCryptoTLS(t *testing.T) {
	runForEachSuite(t, func(t *testing.T) {
		p := newReferencePair(t)
		testutil.Must(p.openRecords(t, p.encryptScript([]string{requestedUpdate, nextKey, dataRecord})))
		for _, size := range []int{1, 0, 1000, maxContentSize, maxContentSize + 1, 5 * maxContentSize} {
			data := make([]byte, size)
			rand.Read(data)
			testutil.Must(p.reference.Write(data))
			requireSameOutput(t, p, p.session.AppendRecords(nil, data))
		}
		testutil.RequireNoError(t, p.reference.CloseWrite())
		requireSameOutput(t, p, p.session.AppendClosure(nil))
	})
}

func TestValidInputIsDelivered(t *testing.T) {
	for name, script := range map[string][]string{
		"padding":                      {"x\x00\x17\x00\x00\x00"},
		"largest record":               {strings.Repeat("x", maxContentSize) + "\x17"},
		"most empty records":           slices.Repeat([]string{"\x17"}, maxRecordsWithoutData/2),
		"key updates within much data": slices.Repeat([]string{keyUpdate, nextKey, strings.Repeat("x", dataPerControlRecord) + "\x17"}, 2*maxRecordsWithoutData),
		"user_canceled":                {"\x01\x5a\x15"},
		"key updates":                  {keyUpdate, nextKey, dataRecord, requestedUpdate, nextKey},
		"fragmented key update":        {"\x18\x16", "\x00\x00\x01\x16", "\x00\x16", nextKey},
	} {
		t.Run(name, func(t *testing.T) {
			p := newReferencePair(t)
			delivered, err := p.openRecords(t, p.encryptScript(slices.Concat(script, []string{dataRecord}, script, []string{"end\x17"})))
			if err != nil || !strings.HasSuffix(delivered, "end") {
				t.Errorf("delivered %.80q (%v), expected it to end with the last record", delivered, err)
			}
		})
	}
}

func TestInvalidInputEndsTheSessionWithItsAlert(t *testing.T) {
	encrypt := func(script ...string) func(*referencePair) []byte {
		return func(p *referencePair) []byte { return p.encryptScript(script) }
	}
	flipBit := func(index int) func(*referencePair) []byte {
		return func(p *referencePair) []byte {
			record := p.encryptRecord(dataRecord)
			record[index] ^= 1
			return record
		}
	}
	for name, testCase := range map[string]struct {
		buildInput    func(*referencePair) []byte
		expectedAlert alert
	}{
		"altered type":    {flipBit(0), alertUnexpectedMessage},
		"altered version": {flipBit(2), alertBadRecordMAC},
		"altered body":    {flipBit(headerSize), alertBadRecordMAC},
		"replayed record": {func(p *referencePair) []byte { return bytes.Repeat(p.encryptRecord("\x17"), 2) }, alertBadRecordMAC},
		"omitted record":  {func(p *referencePair) []byte { p.encryptRecord(dataRecord); return nil }, alertBadRecordMAC},
		"empty body":      {func(*referencePair) []byte { return []byte("\x17\x03\x03\x00\x00") }, alertBadRecordMAC},
		"long ciphertext": {func(*referencePair) []byte { return []byte("\x17\x03\x03\x41\x01") }, alertRecordOverflow},

		"long plaintext":         {encrypt(strings.Repeat("x", maxContentSize+1) + "\x17"), alertRecordOverflow},
		"only padding":           {encrypt("\x00\x00"), alertUnexpectedMessage},
		"unknown type":           {encrypt("x\x18"), alertUnexpectedMessage},
		"long alert":             {encrypt("\x01\x00\x00\x15"), alertUnexpectedMessage},
		"empty handshake record": {encrypt("\x16"), alertUnexpectedMessage},
		"other handshake":        {encrypt("\x14\x00\x00\x01\x00\x16"), alertUnexpectedMessage},
		"interrupted key update": {encrypt("\x18\x16"), alertUnexpectedMessage},
		"joined key updates":     {encrypt(keyUpdateHeader+"\x00"+keyUpdate, nextKey, nextKey), alertUnexpectedMessage},
		"invalid request_update": {encrypt(keyUpdateHeader+"\x02\x16", nextKey), alertIllegalParameter},
		"old key after update":   {encrypt(keyUpdate), alertBadRecordMAC},
		"too many empty records": {encrypt(slices.Repeat([]string{"\x17"}, maxRecordsWithoutData+1)...), alertUnexpectedMessage},
		"too many key updates":   {encrypt(slices.Repeat([]string{keyUpdate, nextKey}, maxRecordsWithoutData+1)...), alertUnexpectedMessage},
		"fatal alert":            {encrypt("\x02\x28\x15"), alertCloseNotify},
	} {
		t.Run(name, func(t *testing.T) {
			p := newReferencePair(t)
			delivered, err := p.openRecords(t, append(testCase.buildInput(p), p.encryptRecord(dataRecord)...))
			if delivered != "" || err == nil || errors.Is(err, io.EOF) {
				t.Fatalf("delivered %q with error %v, expected nothing and a failure", delivered, err)
			}
			if _, _, repeated := p.session.OpenRecord(p.encryptRecord(dataRecord)); !errors.Is(repeated, err) {
				t.Errorf("the next record returned %v, expected %v", repeated, err)
			}
			clientReadKey := p.session.writeKey
			inner, _ := clientReadKey.decryptRecord(p.session.AppendClosure(nil))
			testutil.RequireEqual(t, "alert", alert(inner[1]), testCase.expectedAlert)
		})
	}
}

func TestLittleDataDoesNotPermitMoreKeyUpdates(t *testing.T) {
	p := newReferencePair(t)
	var err error
	recordCount := 0
	for input := p.encryptScript(slices.Repeat([]string{keyUpdate, nextKey, dataRecord}, 100)); err == nil && len(input) > 0; recordCount++ {
		var size int
		_, size, err = p.session.OpenRecord(input)
		input = input[size:]
	}
	testutil.RequireEqual(t, "records until the session ends", recordCount, 2*maxRecordsWithoutData+1)
}

// FuzzOpenRecord compares the two servers on authentic records with any content.
// The script separates them by 0xff.
func FuzzOpenRecord(f *testing.F) {
	f.Add(strings.Join([]string{dataRecord, requestedUpdate, nextKey, "\x17\x00"}, "\xff"))
	f.Add(strings.Join([]string{"\x18\x00\x16", "\x00\x01\x00\x16", nextKey, "\x01\x5a\x15", dataRecord, "\x01\x00\x15"}, "\xff"))
	f.Fuzz(func(t *testing.T, encoded string) {
		script := strings.Split(encoded, "\xff")
		// Towards the limit on records without data, crypto/tls does not count fragments.
		if len(script) > maxRecordsWithoutData || len(encoded) > MaxRecordSize {
			t.Skip()
		}
		p := newReferencePair(t)
		// openRecords compares the results.
		_, _ = p.openRecords(t, p.encryptScript(append(script, dataRecord)))
	})
}
