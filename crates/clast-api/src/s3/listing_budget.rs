//! Bounds the memory of the responses that list keys, from their query until a client has read them.

use std::sync::Arc;
use std::time::Duration;

use clast_gateway::admission::{Admission, AdmissionLimits, Permit};
use s3s::{HttpResponse, S3Error, S3Response, S3Result, s3_error};

use super::list::MAX_PAGE_SIZE;
use crate::admitted::attach_permit;

const LIMITS: AdmissionLimits = AdmissionLimits {
    total_bytes: 128 << 20,
    bytes_per_key: 96 << 20,
    waiters_per_key: 1024,
    queue_timeout: Duration::from_secs(5),
};
/// Covers an entry with the longest key, unless that must be escaped.
const ENTRY_LENGTH: usize = 1536;

/// Clones share the budget.
#[derive(Clone)]
pub(super) struct ListingBudget(Arc<Admission>);

/// The extension of a response that [`ListingBudget::run_listing`] has admitted.
struct ListingReservation {
    access_key: Arc<str>,
    length: usize,
    permit: Permit,
}

impl ListingBudget {
    pub(super) fn new() -> Self {
        Self(Arc::new(Admission::new(LIMITS)))
    }

    /// Runs `listing` once the share of `access_key` has room for its `page_size` entries.
    pub(super) async fn run_listing<T>(
        &self,
        access_key: Arc<str>,
        page_size: Option<i32>,
        listing: impl Future<Output = S3Result<T>>,
    ) -> S3Result<S3Response<T>> {
        let entry_count = page_size.map_or(MAX_PAGE_SIZE, |size| size.max(1) as usize);
        let length = entry_count.min(MAX_PAGE_SIZE) * ENTRY_LENGTH;
        let permit = self.0.admit_request(&access_key, length).await;
        let permit = permit.ok_or_else(create_overload_error)?;
        let mut response = S3Response::new(listing.await?);
        response.extensions.insert(Arc::new(ListingReservation {
            access_key,
            length,
            permit,
        }));
        Ok(response)
    }

    /// Charges the encoded `response` of a listing with its actual length until it has been sent.
    pub(super) fn charge_response(&self, mut response: HttpResponse) -> S3Result<HttpResponse> {
        let reservation = response
            .extensions_mut()
            .remove::<Arc<ListingReservation>>();
        if let Some(mut reservation) = reservation.and_then(Arc::into_inner)
            && let Some(document) = response.body().bytes()
        {
            let mut permits = Vec::new();
            if document.len() > reservation.length {
                let excess_length = document.len() - reservation.length;
                let permit = self
                    .0
                    .try_admit_request(&reservation.access_key, excess_length);
                permits.push(permit.ok_or_else(create_overload_error)?);
            } else {
                reservation
                    .permit
                    .release_bytes(reservation.length - document.len());
            }
            permits.push(reservation.permit);
            *response.body_mut() = attach_permit(document, permits).into();
        }
        Ok(response)
    }
}

fn create_overload_error() -> S3Error {
    s3_error!(
        SlowDown,
        "the gateway has too many listings in progress or unread"
    )
}
