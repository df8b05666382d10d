package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/backup"
)

func TestInvalidBucketSettingsAreRefusedWithoutARequest(t *testing.T) {
	for _, name := range []string{
		"AWS_ENDPOINT_URL_S3", "AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_EC2_METADATA_DISABLED", "AWS_WEB_IDENTITY_TOKEN_FILE",
		"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
	} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", "/dev/null")
	t.Setenv("AWS_CONFIG_FILE", "/dev/null")
	for _, test := range []struct{ location, endpoint, expected string }{
		{"", "", "is empty"},
		{"s3://key:secret@bucket/wisp", "http://127.0.0.1:1", "expected s3://BUCKET/PREFIX"},
		{"s3://bucket/../other", "http://127.0.0.1:1", "invalid prefix"},
		{"s3://bucket/wisp", "127.0.0.1:1", "invalid AWS_ENDPOINT_URL"},
		{"s3://bucket/wisp/", "http://127.0.0.1:1/", "no credentials for S3"},
	} {
		t.Setenv("AWS_ENDPOINT_URL", test.endpoint)
		_, err := backup.Open(test.location)
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), "secret")
	}
}
