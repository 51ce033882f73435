package health

// checkUploadedKeys warns if a restore from the bucket would get an earlier configuration, or earlier keys.
func (r *Report) checkUploadedKeys(uploadErr error) {
	if uploadErr != nil {
		r.addAdvisory("The bucket lacks the current configuration and keys.", uploadErr.Error(),
			"Run `chunkpay bucket upload-keys --archive s3://BUCKET/PREFIX`.")
	}
}
