#![no_main]

clast_fuzz::define_target!(clast_properties::FRAGMENT_FILE);
