package localpath

import "testing"

func TestCheck(t *testing.T) {
	for path, isLocal := range map[string]bool{
		"": true, "archive": true, "/backup/a:/b": true, `C:\backup`: true, "C:/backup": true, "./s3://bucket": true,
		"bills-2027-01-10T05:00:00+00:00.csv": true,

		"s3://bucket/path": false, "S3://bucket": false, " gs://bucket": false, "s3:/bucket": false, "file:///backup": false,
		"https://example.com/a": false, "root@db1:/backup": false,
	} {
		if err := Check(path); (err == nil) != isLocal {
			t.Errorf("Check(%q) = %v, expected acceptance: %v", path, err, isLocal)
		}
	}
}
