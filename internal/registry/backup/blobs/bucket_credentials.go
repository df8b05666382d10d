package blobs

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// loadCredentials selects one provider, because the library's chain continues anonymously after a failed renewal. It asks a
// metadata service only if the environment names one.
func loadCredentials() (*credentials.Credentials, error) {
	if keys := credentials.NewEnvAWS(); checkCredentials(keys) == nil {
		return keys, nil
	}
	if keys := credentials.NewFileAWSCredentials("", ""); checkCredentials(keys) == nil {
		return keys, checkProfileEndpoint()
	}

	roleSource := cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"))
	// The role of an EC2 instance needs no stored key. It is off because elsewhere a missing key would cost a timeout, and requests to an
	// address that the operator never named. On EC2, set AWS_EC2_METADATA_DISABLED=false. See journal/pack-backups.md.
	if roleSource == "" && !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "false") {
		return nil, errors.New("no credentials for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE")
	}
	keys := credentials.NewIAM("")
	if err := checkCredentials(keys); err != nil {
		return nil, fmt.Errorf("no credentials for S3: assume the role: %w", err)
	}
	return keys, nil
}

func checkCredentials(keys *credentials.Credentials) error {
	value, err := keys.GetWithContext(nil)
	if err == nil && value.AccessKeyID == "" {
		return errors.New("the access key is empty")
	}
	return err
}

// checkProfileEndpoint keeps the keys of a private server from going to AWS, because the library reads only keys from a profile.
func checkProfileEndpoint() error {
	if cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")) != "" {
		return nil
	}
	home, _ := os.UserHomeDir() // Without it, only the variables name files.
	profiles, err := ini.LoadSources(ini.LoadOptions{Loose: true, SkipUnrecognizableLines: true},
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")),
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials")))
	if err != nil {
		return fmt.Errorf("read the AWS profile: %w", err)
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	if profiles.Section(name).HasKey("endpoint_url") || profiles.Section("profile "+name).HasKey("endpoint_url") {
		return fmt.Errorf("the AWS profile %q has an endpoint_url, which is not read: set AWS_ENDPOINT_URL to it", name)
	}
	return nil
}
