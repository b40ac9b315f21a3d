"""Helpers of the S3 client tests."""
