//go:build unix

package cli_test

import "testing"

func TestInvalidUploadRateIsNamedWithItsValue(t *testing.T) {
	s := shell{t, t.TempDir()}
	for _, command := range []string{"watch sample", "seed"} {
		for _, value := range []string{"NaN", "+Inf", "-Inf", "-1", "1e+13"} {
			s.expectFailure(command+" --account alice --upload-mbit "+value, "--upload-mbit is "+value+",")
		}
	}
}
